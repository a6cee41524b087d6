package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/transport"
)

// openToClients lists the services that a client's certificate may call. All
// others need an admin's, so a new service is closed until it is named here.
var openToClients = []string{"/leasekeeper.v1.KV/", "/leasekeeper.v1.Ledger/", "/etcdserverpb.", "/grpc.health.", "/grpc.reflection."}

// loadKeyring reads the certificates, and keeps them current until ctx ends.
func (p *process) loadKeyring(ctx context.Context) error {
	host, _, err := p.cfg.splitAdvertised()
	if err != nil {
		return err
	}
	if p.keyring, err = certs.Load(p.cfg.Certs, certs.Node, host); err != nil {
		return fmt.Errorf("--certs: %w\nA node needs ca.crt, node.key and a current node.crt that names %s: see 'leasekeeper cert --help'", err, host)
	}
	go p.keyring.Watch(ctx, p.log)
	return nil
}

// endpointOptions lets only nodes open links, and only clients and above call at all.
func (p *process) endpointOptions() transport.Options {
	opts := transport.Options{Advertise: p.advertise, Version: p.version, WrapLink: p.cfg.WrapLink, Logger: p.log}
	if p.keyring != nil {
		opts.ServeClients = func() *tls.Config { return p.keyring.Serving(certs.Client) }
		opts.ServeNodes = func() *tls.Config { return p.keyring.Serving(certs.Node) }
		opts.DialNodes, opts.Accepts, opts.Authorize = p.keyring.Dialing, p.keyring.Accepts, authorize
	}
	return opts
}

func authorize(ctx context.Context, method string) error {
	for _, prefix := range openToClients {
		if strings.HasPrefix(method, prefix) {
			return nil
		}
	}
	var caller credentials.TLSInfo
	if p, ok := peer.FromContext(ctx); ok {
		caller, _ = p.AuthInfo.(credentials.TLSInfo)
	}
	if err := certs.Admin.Admit(caller.State); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}
