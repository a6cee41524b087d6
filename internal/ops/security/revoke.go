package security

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/auth"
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

// Current returns the revoked keys, and whether they are sure to include all that were revoked before the call.
func (s *Service) Current(ctx context.Context) (keys []*api.RevokedKey, fresh bool) {
	fresh = s.readRange(ctx) == nil
	return s.Known(), fresh
}

// ListRevoked answers from memory if the placement range does not.
func (s *Service) ListRevoked(ctx context.Context, _ *api.ListRevokedRequest) (*api.RevokedKeys, error) {
	keys, _ := s.Current(ctx)
	return &api.RevokedKeys{Keys: keys}, nil
}

func (s *Service) revoke(ctx context.Context, keys list) (*api.RevokeResponse, error) {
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
	nodes := s.members()
	told := newMajority(nodes)
	resp.Silent = shareRevoked.askAll(ctx, s, nodes, &api.RevokedKeys{Keys: s.Known()}, func(node membership.Node, answer *api.ShareRevokedResponse) {
		if answer.Saved {
			told.count(node)
		}
	})
	if !told.reached() {
		return nil, status.Error(codes.Aborted, "the revocation is stored, but too few nodes have saved it to be sure that the rest will hear of it: repeat it once most nodes are healthy")
	}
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
