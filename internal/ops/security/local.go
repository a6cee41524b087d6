package security

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/ops/traffic"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// Local implements api.SecurityLocalServer. It outlives any one identity of its node.
type Local struct {
	api.UnimplementedSecurityLocalServer
	Log         *audit.Log
	Meter       *traffic.Meter
	Revocations *Revocations
	// DiskProved means that the disk has not gone back since the node was last informed.
	DiskProved atomic.Bool

	// keyring is nil without TLS.
	keyring *certs.Keyring
	// informed means that the node has heard what is revoked since its store was last opened.
	informed atomic.Bool
	// reading is held by the one call that may be reading the log's files.
	reading chan struct{}
}

// NewLocal returns what one node knows. The keyring is nil without TLS.
func NewLocal(keyring *certs.Keyring, log *audit.Log) *Local {
	// Without TLS the list is still kept, for a backup or a later start with certificates.
	enforce := func(map[auth.KeyID]bool) {}
	if keyring != nil {
		enforce = keyring.SetRevoked
	}
	return &Local{Log: log, Meter: traffic.NewMeter(time.Now()), Revocations: NewRevocations(enforce), keyring: keyring, reading: make(chan struct{}, 1)}
}

// ShareRevoked learns the keys, and returns all that the node then knows.
func (l *Local) ShareRevoked(ctx context.Context, news *api.RevokedKeys) (*api.ShareRevokedResponse, error) {
	informed := l.informed.Load()
	l.Revocations.Learn(news.Keys)
	known := l.Revocations.Known()
	// A stalled disk must not keep the answer from a caller that only wants the list.
	saving, cancel := context.WithTimeout(ctx, askWithin/2)
	defer cancel()
	for waiting := len(news.Keys) > 0; waiting && !l.Revocations.saved(known); {
		waiting = system.Pause(saving, hurryEvery)
	}
	resp := &api.ShareRevokedResponse{Revoked: &api.RevokedKeys{Keys: known}, Informed: informed, Saved: l.Revocations.saved(known), DiskUnproved: !l.DiskProved.Load()}
	if l.keyring != nil {
		own := l.keyring.Key()
		resp.OwnKey = own[:]
	}
	return resp, nil
}

// KeepCopies adds another node's records to the log.
func (l *Local) KeepCopies(_ context.Context, page *api.AuditPage) (*api.KeepCopiesResponse, error) {
	for _, record := range page.Records {
		if err := l.Log.KeepCopy(audit.FromProto(record)); err != nil {
			return nil, status.Error(codes.ResourceExhausted, err.Error())
		}
	}
	return &api.KeepCopiesResponse{}, nil
}

var errSlowDisk = status.Error(codes.DeadlineExceeded, "its disk did not give the audit log in time")

// Audit reads the node's own log. It returns when ctx ends, even if the disk is stalled.
func (l *Local) Audit(ctx context.Context, req *api.AuditRequest) (*api.AuditPage, error) {
	select {
	case l.reading <- struct{}{}:
	case <-ctx.Done():
		return nil, errSlowDisk
	}
	var page *api.AuditPage
	failure := make(chan error, 1)
	go func() {
		var err error
		page, err = l.Log.Read(req)
		<-l.reading
		failure <- err
	}()
	select {
	case err := <-failure:
		return page, err
	case <-ctx.Done():
		return nil, errSlowDisk
	}
}

// Top returns the node's own busiest callers and groups.
func (l *Local) Top(_ context.Context, req *api.TopRequest) (*api.TopResponse, error) {
	return l.Meter.Top(time.Now(), int(req.Limit)), nil
}
