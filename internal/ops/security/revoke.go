package security

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

const (
	// followEvery is how often a node reads the list. One that a revocation did not reach at once
	// has it after this and, if the placement range is down, two times askWithin.
	followEvery = time.Second
	// hurryEvery takes its place while the node keeps clients waiting for the list.
	hurryEvery = 50 * time.Millisecond
	// peersAsked is how many nodes are asked when the placement range has not answered.
	peersAsked = 4
)

// Revoke stores the keys in the placement range, and then tells every node.
func (s *Service) Revoke(ctx context.Context, req *api.RevokedKeys) (*api.RevokeResponse, error) {
	switch {
	case s.cfg.Local.keyring == nil:
		return nil, status.Error(codes.FailedPrecondition, "the cluster does not use TLS, so it asks nobody for a certificate")
	case auth.CallerOf(ctx).Role != auth.Admin:
		return nil, status.Error(codes.FailedPrecondition, "revoking needs an admin's certificate and not a node's, to show that an admin is left")
	case len(req.Keys) == 0 || slices.ContainsFunc(req.Keys, func(k *api.RevokedKey) bool { return len(k.GetKey()) != len(auth.KeyID{}) }):
		return nil, status.Error(codes.InvalidArgument, "give at least one key, each as the 32 bytes of a SHA-256")
	}
	var keys list
	for _, k := range req.Keys {
		keys = append(keys, &api.RevokedKey{Key: k.Key, Name: shortName(k.Name), UnixMilli: time.Now().UnixMilli()})
	}
	return s.revoke(ctx, keys)
}

func shortName(name string) string { return strings.ToValidUTF8(name[:min(len(name), maxName)], "") }

// Restore revokes the keys that a backup lists and those revoked since, for the caller that is restoring it.
func (s *Service) Restore(ctx context.Context, keys []*api.RevokedKey) error {
	if len(keys) == 0 {
		return nil
	}
	for _, k := range keys {
		k.Name = shortName(k.Name)
	}
	_, err := s.revoke(ctx, keys)
	return err
}

// Known returns the keys that the node knows to be revoked.
func (s *Service) Known() []*api.RevokedKey { return s.cfg.Local.Revocations.Known() }

// ListRevoked answers from memory if the placement range does not.
func (s *Service) ListRevoked(ctx context.Context, _ *api.ListRevokedRequest) (*api.RevokedKeys, error) {
	if s.cfg.Version.Allows(version.CertificateRevocation) {
		s.readRange(ctx)
	}
	return &api.RevokedKeys{Keys: s.Known()}, nil
}

func (s *Service) revoke(ctx context.Context, keys list) (*api.RevokeResponse, error) {
	if !s.cfg.Version.Allows(version.CertificateRevocation) {
		tooEarly := &version.TooEarlyError{Feature: version.CertificateRevocation, Active: s.cfg.Version.Active()}
		return nil, status.Error(codes.FailedPrecondition, tooEarly.Error())
	}
	if err := s.checkUnused(ctx, keys); err != nil {
		return nil, err
	}
	resp, who := &api.RevokeResponse{}, auth.CallerOf(ctx)
	err := s.cfg.Local.Revocations.store(ctx, s.cfg.Do, keys, func(stored list) error {
		merged := stored.with(keys)
		resp.Repeat = len(merged) == len(stored)
		// The write succeeds only if the list is still this one. So of two admins who revoke each other at once, one is left.
		if merged.has(who.Key[:]) {
			return status.Errorf(codes.FailedPrecondition,
				"that would leave your own certificate, %q, revoked, and it may be the last admin's: make another with 'leasekeeper cert create-admin', and use that", who.Name)
		}
		if len(merged) > maxRevoked {
			return status.Errorf(codes.FailedPrecondition, "a cluster can revoke at most %d certificates: replace the authority instead", maxRevoked)
		}
		return nil
	})
	if _, coded := status.FromError(err); !coded {
		return nil, status.Errorf(codes.Aborted, "the placement range did not confirm the revocation, which is safe to repeat: %v", err)
	} else if err != nil {
		return nil, err
	}
	resp.Silent = shareRevoked.askAll(ctx, s, s.members(), &api.RevokedKeys{Keys: s.Known()}, func(membership.Node, *api.ShareRevokedResponse) {})
	return resp, nil
}

// checkUnused refuses a key that a running node uses. Nodes may share one, and revoking that would stop the cluster.
func (s *Service) checkUnused(ctx context.Context, keys list) error {
	var users []ranges.NodeID
	shareRevoked.askAll(ctx, s, s.members(), &api.RevokedKeys{}, func(node membership.Node, resp *api.ShareRevokedResponse) {
		if keys.has(resp.OwnKey) {
			users = append(users, node.ID)
		}
	})
	if len(users) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "node %d runs with a certificate that would be revoked: first give it a new key and certificate, or stop it", slices.Min(users))
}

// Informed reports whether the node may serve clients. One that has been away must first hear what was revoked meanwhile.
func (s *Service) Informed() bool {
	return s.cfg.Local.informed.Load() || s.cfg.Local.keyring == nil || !s.cfg.Version.Allows(version.CertificateRevocation)
}

// Follow keeps the node's list current until ctx ends. It calls asked after each attempt to, and when it ends.
func (s *Service) Follow(ctx context.Context, asked func()) {
	defer asked()
	if s.cfg.Local.keyring == nil {
		return
	}
	informed := &s.cfg.Local.informed
	defer informed.Store(false)
	inform := func() {
		informed.Store(true)
		asked()
	}
	for pause := time.Duration(0); system.Pause(ctx, pause); {
		switch {
		case !s.cfg.Version.Allows(version.CertificateRevocation):
			inform()
		case !informed.Load():
			s.catchUp(ctx, inform)
		case !s.readRange(ctx):
			s.askPeers(ctx, inform)
		}
		asked()
		if pause = followEvery; !informed.Load() {
			pause = hurryEvery
		}
	}
}

// catchUp asks the placement range and other nodes together, since clients are waiting. A node
// that has just started too may have missed the same revocation. So its list will do only once
// the range has had its time to answer, as it cannot when a cluster starts without that range.
func (s *Service) catchUp(ctx context.Context, inform func()) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	waiting := func() bool { return !s.cfg.Local.informed.Load() && system.Pause(ctx, hurryEvery) }
	var reading sync.WaitGroup
	reading.Go(func() {
		for !s.readRange(ctx) {
			if !waiting() {
				return
			}
		}
		inform()
	})
	answered := s.askPeers(ctx, inform)
	for waiting() {
		answered = s.askPeers(ctx, inform) || answered
	}
	if reading.Wait(); answered {
		inform()
	}
}

func (s *Service) readRange(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	return s.cfg.Local.Revocations.refresh(ctx, s.cfg.Do) == nil
}

// askPeers exchanges lists with a few other nodes, and reports whether any answered. It calls
// inform as soon as one has that is itself informed.
func (s *Service) askPeers(ctx context.Context, inform func()) (answered bool) {
	peers := neighbours(s.members(), s.cfg.Node)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	shareRevoked.askAll(ctx, s, peers[:min(len(peers), peersAsked)], &api.RevokedKeys{Keys: s.Known()}, func(_ membership.Node, resp *api.ShareRevokedResponse) {
		s.cfg.Local.Revocations.Learn(resp.GetRevoked().GetKeys())
		if answered = true; resp.Informed {
			inform()
		}
	})
	return answered
}
