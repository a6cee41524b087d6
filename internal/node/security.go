package node

import (
	"context"
	"crypto/tls"
	"fmt"

	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/transport"
)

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
	opts.Authorize, opts.ClientOptions = p.guard.BeginCall, append(p.guard.ServerOptions(), p.inbox.ServerOption(), p.countingFeeds())
	if p.keyring != nil {
		opts.ServeClients = func() *tls.Config { return p.keyring.Serving(certs.Client) }
		opts.ServeNodes = func() *tls.Config { return p.keyring.Serving(certs.Node) }
		opts.DialNodes, opts.Accepts = p.keyring.Dialing, p.keyring.Accepts
	}
	return opts
}
