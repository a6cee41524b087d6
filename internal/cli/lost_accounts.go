package cli

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/ledger"
)

// partedAccounts are those of whose key groups a command is to restore or release only a part.
type partedAccounts struct {
	cluster   *cluster
	merchants []ledger.Merchant
	// lostHeads are their heads that are among those keys.
	lostHeads [][]byte
}

func accountsPartedBy(set *keys.Set, cluster *cluster) partedAccounts {
	p := partedAccounts{cluster: cluster}
	for _, span := range set.Spans() {
		for _, edge := range [][]byte{span.Start, span.End} {
			m, head, found := ledger.OwnerOfGroup(string(edge))
			if !found || bytes.Equal(keys.Group(edge), edge) || slices.Contains(p.merchants, m) {
				continue
			}
			p.merchants = append(p.merchants, m)
			if _, lost := set.Find([]byte(head)); lost {
				p.lostHeads = append(p.lostHeads, []byte(head))
			}
		}
	}
	return p
}

// suspend must come before any other of the keys is available. store ends the loss of heads, and suspends them as it does.
func (p partedAccounts) suspend(cmd *cobra.Command, store func(heads [][]byte) error) error {
	if len(p.lostHeads) > 0 {
		if err := store(p.lostHeads); err != nil {
			return err
		}
	}
	return p.each(cmd, func(books *ledger.Ledger, m ledger.Merchant) error {
		// A head that stays lost stops every post by itself.
		if err := books.Suspend(cmd.Context(), m); !errors.Is(err, client.ErrKeysLost) {
			return err
		}
		return nil
	})
}

// othersSuspended returns the suspended accounts that have some of the given keys, and are not in p.
func (p partedAccounts) othersSuspended(cmd *cobra.Command, among *keys.Set) (partedAccounts, error) {
	others := partedAccounts{cluster: p.cluster}
	cmd.PrintErrln("Looking for accounts that an earlier command left suspended. That reads every account among the chosen keys, and is safe to interrupt.")
	kv, err := p.cluster.dial(cmd.Context())
	if err != nil {
		return others, err
	}
	defer kv.Close()
	books := ledger.New(kv)
	for _, span := range among.Spans() {
		found, err := books.Suspended(cmd.Context(), clientSpan(span))
		if err != nil {
			return others, fmt.Errorf("looking for suspended accounts in %v: %w", span, err)
		}
		others.merchants = append(others.merchants, slices.DeleteFunc(found, func(m ledger.Merchant) bool {
			return slices.Contains(p.merchants, m) || slices.Contains(others.merchants, m)
		})...)
	}
	return others, nil
}

// reconcile lets those accounts go on that add up. It then looks among the keys that were readable already, since only
// their heads tell of the accounts that an interrupted command has finished. That can take long, so it comes last.
func (p partedAccounts) reconcile(cmd *cobra.Command, readable *keys.Set) error {
	var damage []error
	check := func(books *ledger.Ledger, m ledger.Merchant) error {
		_, err := books.Reconcile(cmd.Context(), m)
		if errors.As(err, new(*ledger.DamageError)) || errors.Is(err, client.ErrKeysLost) {
			damage, err = append(damage, fmt.Errorf("%s: %w", m.Name(), err)), nil
		}
		return err
	}
	ownErr := p.each(cmd, check)
	others, searchErr := p.othersSuspended(cmd, readable)
	switch err := errors.Join(ownErr, searchErr, others.each(cmd, check)); {
	case err != nil:
		return fmt.Errorf("%w\nThe accounts that had lost a part of their keys take no posts until 'leasekeeper ledger reconcile --all' has checked them", errors.Join(append(damage, err)...))
	case len(damage) > 0:
		return exitError{namedError{errors.Join(damage...), "damaged"}, exitNo}
	}
	return nil
}

func (p partedAccounts) each(cmd *cobra.Command, do func(*ledger.Ledger, ledger.Merchant) error) error {
	if len(p.merchants) == 0 {
		return nil
	}
	kv, err := p.cluster.dial(cmd.Context())
	if err != nil {
		return err
	}
	defer kv.Close()
	books := ledger.New(kv)
	for _, m := range p.merchants {
		if err := do(books, m); err != nil {
			return fmt.Errorf("the account %s: %w", m.Name(), err)
		}
	}
	return nil
}
