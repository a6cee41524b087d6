package client_test

import (
	"bytes"
	"context"
	"io"
	"net"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/net/framed"
)

// sharedPort serves connections in frames itself, as a node's port does, and leaves the others to gRPC.
type sharedPort struct {
	net.Listener
	ctx    context.Context
	cancel context.CancelFunc
	others chan net.Conn
}

func newSharedPort(listener net.Listener, kv api.KVServer) *sharedPort {
	p := &sharedPort{Listener: listener, others: make(chan net.Conn)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(p.ctx, func() { conn.Close() })
			go p.sort(conn, kv)
		}
	}()
	return p
}

type peeked struct {
	net.Conn
	in io.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.in.Read(b) }

func (p *sharedPort) sort(conn net.Conn, kv api.KVServer) {
	var first [1]byte
	if _, err := conn.Read(first[:]); err != nil {
		return
	}
	if first[0] == framed.ClientGreeting {
		kvframes.Serve(p.ctx, must(framed.Server(p.ctx, conn, nil)), kv, quota.NewInbox(), nil)
		conn.Close()
		return
	}
	select {
	case p.others <- peeked{conn, io.MultiReader(bytes.NewReader(first[:]), conn)}:
	case <-p.ctx.Done():
	}
}

func (p *sharedPort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.others:
		return conn, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (p *sharedPort) Close() error {
	p.cancel()
	return p.Listener.Close()
}
