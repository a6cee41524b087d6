// Package compat tests leasekeeper's etcd API with clients that others wrote, and
// against a real etcd. It is a module of its own so that etcd's client and server
// stay out of leasekeeper's dependencies.
//
// The tests need etcdctl and node on the PATH, and `npm ci` run in testdata/etcd3.
// `.ci/run compat` sees to that.
package compat
