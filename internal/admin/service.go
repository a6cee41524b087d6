// Package admin answers operators' questions about the whole cluster, at any
// node, by asking every node about its own replicas. A node that gives no
// report is unknown: it never counts as empty, done or safe.
package admin
