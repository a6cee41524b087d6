// Package server answers the KV service from a node's store.
package server

import (
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/router"
)

// Store is the part of a node's store that serves requests.
type Store interface {
	Submit(req *api.Request, done func(*api.Response))
	Working() bool
	Now() clock.Wall
}

// Config connects a Server to its node.
type Config struct {
	Store Store
	// Router runs Do, and forwards.
	Router *router.Router
	// Locate returns a page of the directory. The server fills in its time.
	Locate func(context.Context, *api.LocateRequest) (*api.LocateResponse, error)
	// System admits requests for the system space. Only the instance that other
	// nodes talk to sets it.
	System bool
}

// Server implements api.KVServer.
type Server struct {
	api.UnimplementedKVServer
	cfg Config
}

// New returns a server. It holds nothing but while calls are in progress.
func New(cfg Config) *Server { return &Server{cfg: cfg} }
