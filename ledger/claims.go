package ledger

import (
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// claim is a key outside a transfer's accounts that must come to name the transfer: that of a reference, or the list of
// its original's reversals. Each is one more part of the transaction, on condition that the key is as it was last read.
// Nothing ever leaves such a key, so a claim that has been refused once always will be.
type claim struct {
	key string
	// stored is the key as it was last read. It is nil if that was missing, which is also the first guess.
	stored *client.KeyValue
	// next returns the value that names the transfer too, or nil if the stored one does or cannot. An error can come with either.
	next func(stored *client.KeyValue) ([]byte, error)
}

const (
	refTaken obstacle = "taken"
	exceeded obstacle = "exceeded"
)

// conflictf returns an ErrConflict in other words.
func conflictf(format string, args ...any) error {
	return &failure{bitsOf(ErrConflict), fmt.Sprintf(format, args...)}
}

func refClaim(ref string, own *api.TransferLink) *claim {
	return &claim{key: account.RefKey(ref), next: func(stored *client.KeyValue) ([]byte, error) {
		if stored == nil {
			return encoded(own), nil
		}
		link, err := linkIn(stored)
		if err == nil && link.Name != own.Name {
			err = conflictf("the reference %q belongs to another transfer (conflict)", ref)
		}
		return nil, err
	}}
}

// linkIn reads the key of a reference.
func linkIn(kv *client.KeyValue) (*api.TransferLink, error) {
	link := new(api.TransferLink)
	if link.UnmarshalVT(kv.Value) != nil || !account.IsGroup(link.Account) {
		return nil, fmt.Errorf("%w: the key %q does not hold a reference: put it back from a backup", ErrInvalid, kv.Key)
	}
	return link, nil
}

// claimsOf returns those of o, whose name is given. It reads the original of a reversal.
func (l *Ledger) claimsOf(ctx context.Context, o paymentOrder, name string) (claims []*claim, _ error) {
	if len(o.Refs) == 0 && o.reverses == nil {
		return nil, nil
	}
	own := &api.TransferLink{Account: o.Legs[0].Merchant.group(), Id: []byte(o.ID), Name: name}
	for _, ref := range o.Refs {
		claims = append(claims, refClaim(ref, own))
	}
	if o.reverses == nil {
		return claims, nil
	}
	reversal, err := l.reversalClaim(ctx, o, own)
	return append(claims, reversal), err
}

// readClaims waits for any transaction that has one of the keys.
func (l *Ledger) readClaims(ctx context.Context, claims []*claim) error {
	reads := l.together()
	for _, c := range claims {
		reads.Go(func() (err error) {
			c.stored, err = l.optional(ctx, c.key)
			return err
		})
	}
	return reads.Wait()
}

// optional returns nil if key is missing.
func (l *Ledger) optional(ctx context.Context, key string) (*client.KeyValue, error) {
	kv, err := l.kv.Get(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return kv, err
}

// partsOf returns the parts that make the claims which have yet to be made, and the first reason to refuse one.
func partsOf(claims []*claim) (parts []client.Part, refused error) {
	for _, c := range claims {
		value, err := c.next(c.stored)
		if refused == nil {
			refused = err
		}
		if value == nil {
			continue
		}
		unchanged := client.Missing(c.key)
		if c.stored != nil {
			unchanged = client.ModRevision(c.key, client.Equal, c.stored.ModRevision)
		}
		parts = append(parts, client.Part{Batch: client.Batch{If: []client.Condition{unchanged}, Then: []client.Op{client.Put(c.key, value)}}})
	}
	return parts, refused
}

// refuseClaim is refuse for a reason that partsOf has given.
func (s *settlement) refuseClaim(ctx context.Context, why error) error {
	switch {
	case errors.Is(why, ErrExceedsOriginal):
		return s.refuse(ctx, why, "", exceeded)
	case errors.Is(why, ErrConflict):
		return s.refuse(ctx, why, "", refTaken)
	}
	return why
}

// mendClaims makes those claims of a transfer that has happened which a recovery has lost. A reference that another
// transfer has taken since stays with that one. A reversal is listed even if it no longer fits, so that no further one does.
func (s *settlement) mendClaims(ctx context.Context) error {
	for range postAttempts {
		if err := s.l.readClaims(ctx, s.claims); err != nil {
			return err
		}
		parts, _ := partsOf(s.claims)
		if len(parts) == 0 {
			return nil
		}
		if result, err := s.l.transactor.Transact(ctx, parts...); err != nil || result.Committed {
			return err
		}
	}
	return fmt.Errorf("%w: the original kept being reversed during one call", client.ErrOverloaded)
}

// claimsState is what has become of the claims of a transfer that has happened.
type claimsState struct {
	// lost means that a repeat would mend one. contested means that one was lost, and another transfer took its place meanwhile.
	lost, contested bool
}

// checkClaims reads those of o, which has the given name.
func (l *Ledger) checkClaims(ctx context.Context, o paymentOrder, name string) (state claimsState, _ error) {
	for _, ref := range o.Refs {
		kv, err := l.optional(ctx, account.RefKey(ref))
		if err != nil {
			return state, err
		} else if kv == nil {
			state.lost = true
		} else if link, _ := linkIn(kv); link.GetName() != name {
			state.contested = true
		}
	}
	if o.reverses == nil {
		return state, nil
	}
	kv, err := l.optional(ctx, merchantOfGroup(o.reverses.Account).reversalsKey(o.reverses.Name))
	list := new(api.Reversals)
	if err != nil || list.UnmarshalVT(kv.GetValue()) != nil || !lists(list, name) {
		state.lost = true
		return state, err
	}
	exceeds, err := l.exceedsOriginal(ctx, o.reverses, list, name)
	state.contested = state.contested || exceeds
	return state, err
}
