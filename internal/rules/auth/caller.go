// Package auth decides what a caller may do: which calls it may make, which keys its requests
// may reach, and which of the ledger's accounts it may use.
//
// It only decides, and it refuses whatever it does not know. Package certs reads a Caller from
// a certificate, and package guard asks these questions of every call and records the answers.
package auth

import (
	"context"
	"encoding/hex"
	"fmt"
)

// Role says what a certificate's holder may do. Each may do all that the ones before it may.
type Role int

const (
	// Nobody has shown no certificate, or one that cannot be used.
	Nobody Role = iota
	// Monitor reads metrics.
	Monitor
	// Client also reads and writes users' keys, within its Rights.
	Client
	// Admin also operates and inspects the cluster.
	Admin
	// Node also serves, and talks to other nodes.
	Node
)

func (r Role) String() string { return [...]string{"nobody", "monitor", "client", "admin", "node"}[r] }

// KeyID is the SHA-256 of a certificate's public key. It is zero for a caller with no certificate.
type KeyID [32]byte

// String returns enough of the ID to tell keys apart in a listing, or "" for the zero ID.
func (k KeyID) String() string {
	if k == (KeyID{}) {
		return ""
	}
	return hex.EncodeToString(k[:8])
}

// Caller is the other end of one connection. It never changes once it is in use.
type Caller struct {
	// Name is chosen by whoever issued the certificate, and need not be unique.
	Name string
	Key  KeyID
	Role Role
	// Rights is nil for a caller that may use every user key.
	Rights *Rights
	// Addr is the host and port that it called from.
	Addr string
	// InLedger marks the requests that the ledger's service makes for a call whose accounts
	// have been checked. Reading an account can take writes, so their keys are not checked again.
	InLedger bool
}

type callerKey struct{}

// WithCaller returns the context of a call that c has made.
func WithCaller(ctx context.Context, c *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Unknown is the caller of a context that names none. It may do nothing.
var Unknown = &Caller{}

// CallerOf returns who made a call, or Unknown.
func CallerOf(ctx context.Context) *Caller {
	if c, ok := ctx.Value(callerKey{}).(*Caller); ok {
		return c
	}
	return Unknown
}

// Has returns an error unless the caller has at least the given role.
func (c *Caller) Has(least Role) error {
	switch {
	case c.Role >= least:
		return nil
	case c.Key == KeyID{}:
		return fmt.Errorf("this needs a certificate with the role %v, and none was shown", least)
	}
	return fmt.Errorf("this needs a certificate with the role %v, and %q has the role %v", least, c.Name, c.Role)
}

// lacks returns the refusal of a caller that does not have a right to something.
func (c *Caller) lacks(right Right, what string) error {
	return fmt.Errorf("permission denied: the certificate of %q lacks the %s right to %s", c.Name, right, what)
}
