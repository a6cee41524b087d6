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

// afterRepeat ends the advice to repeat a command. That repeat knows nothing of the accounts whose keys are no longer lost.
func (p partedAccounts) afterRepeat() string {
	if len(p.merchants) == 0 {
		return ""
	}
	return ", and then run 'leasekeeper ledger reconcile --all', since some accounts may stay suspended"
}

// reconcile lets those accounts go on that add up.
func (p partedAccounts) reconcile(cmd *cobra.Command) error {
	var damage []error
	err := p.each(cmd, func(books *ledger.Ledger, m ledger.Merchant) error {
		_, err := books.Reconcile(cmd.Context(), m)
		if errors.As(err, new(*ledger.DamageError)) || errors.Is(err, client.ErrKeysLost) {
			damage, err = append(damage, fmt.Errorf("%s: %w", m.Name(), err)), nil
		}
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("%w\nThe accounts that had lost a part of their keys take no posts until 'leasekeeper ledger reconcile --all' has checked them", err)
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
