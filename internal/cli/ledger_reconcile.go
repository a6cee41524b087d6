package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/ledger"
)

// reconcileTimeout is the default of --timeout, since one request reads all of an account's entries.
const reconcileTimeout = 10 * time.Minute

// tornTimeout takes its place for the one request that reads those of all accounts.
const tornTimeout = 24 * time.Hour

func newLedgerReconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile {ACCOUNT | --all}",
		Short: "Check that accounts' entries add up",
		Long: `Read every entry of an account, or of all accounts. Check that none is missing or
altered, that they add up to the balance, and that no ID could be posted again.
Posts may go on meanwhile. Exits 3 if any account is damaged, and names each.

With --all and no --prefix, it then names each transfer that has lost a leg.`,
		Example: `  leasekeeper ledger reconcile east/42
  leasekeeper ledger reconcile --all --prefix east/`,
		Args: arguments(0, 1),
	}
	all := cmd.Flags().Bool("all", false, "check every account")
	after := cmd.Flags().String("after", "", "with --all, go on just after this `ACCOUNT`, which an earlier run has reached")
	prefix := addAccountPrefixFlag(cmd)
	cluster := addLedgerFlags(cmd)
	cluster.timeout, cmd.Flag("timeout").DefValue = reconcileTimeout, reconcileTimeout.String()
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *all == (len(args) == 1) || !*all && prefix()+*after != "" {
			return usagef(cmd, "give either one account, or --all with an optional --prefix or --after")
		}
		if _, err := ledger.ParseMerchant(*after); *after != "" && err != nil {
			return usagef(cmd, "%w", err)
		}
		return cluster.withLedger(func(books api.LedgerClient) error {
			run := &reconcileRun{books: books, through: *after, result: reconcileResult{Damaged: []damagedAccount{}}}
			work := func() error {
				if err := run.all(cmd.Context(), prefix()); err != nil || prefix() != "" || len(run.result.Damaged) > 0 {
					return err
				}
				if cluster.timeout == reconcileTimeout {
					cluster.timeout = tornTimeout
				}
				return run.transfers(cmd)
			}
			if !*all {
				m, err := ledger.ParseMerchant(args[0])
				if err != nil {
					return usagef(cmd, "%w", err)
				}
				work = func() error { return run.named(cmd, m) }
			}
			if _, err := meanwhile(cmd, run.status, func() (struct{}, error) { return struct{}{}, work() }); err != nil {
				return err
			}
			return run.result.report(cmd)
		})
	}
	return cmd
}

type reconcileResult struct {
	// Accounts and Entries count only what adds up.
	Accounts int64            `json:"accounts,string"`
	Entries  int64            `json:"entries,string"`
	Damaged  []damagedAccount `json:"damaged"`
	// Torn has the first of TornCount transfers.
	Torn      []tornTransfer `json:"torn,omitempty"`
	TornCount int64          `json:"torn_count,string,omitempty"`
}

type tornTransfer struct {
	ID        blob   `json:"id"`
	Transfer  string `json:"transfer"`
	Account   blob   `json:"account"`
	Sum       int64  `json:"sum,string"`
	Unlinked  bool   `json:"unlinked,omitempty"`
	Contested bool   `json:"contested,omitempty"`
}

type damagedAccount struct {
	Account blob   `json:"account"`
	Problem string `json:"problem"`
}

func (r reconcileResult) report(cmd *cobra.Command) error {
	slices.SortFunc(r.Damaged, func(a, b damagedAccount) int { return slices.Compare(a.Account, b.Account) })
	err := printResult(cmd, r, func(w io.Writer) {
		for _, d := range r.Damaged {
			fmt.Fprintf(w, "%s\t%s\n", d.Account, safeLines(d.Problem))
		}
		for _, t := range r.Torn {
			switch name := safeLines(t.Transfer); {
			case t.Unlinked:
				fmt.Fprintf(w, "transfer %s (%s), in %s, has lost a reference or the link from its original\n", t.ID, name, t.Account)
			case t.Contested:
				fmt.Fprintf(w, "transfer %s (%s), in %s, shares a reference with another or exceeds its original: once you have dealt with that, post 0 with the ID %s\n", t.ID, name, t.Account, ledger.SettlingID+name)
			default:
				fmt.Fprintf(w, "transfer %s (%s) has lost a leg: those that are left, such as in %s, add up to %d\n", t.ID, name, t.Account, t.Sum)
			}
		}
		fmt.Fprintf(w, "accounts that add up: %d, entries: %d\n", r.Accounts, r.Entries)
	})
	if err == nil && len(r.Damaged) > 0 {
		return exitError{namedError{fmt.Errorf("found damage in %s. One that cannot be put right needs a new account in its place, with the balance and the open holds that your own records show", count(len(r.Damaged), "account")), "damaged"}, exitNo}
	}
	if err == nil && r.TornCount > 0 {
		return exitError{namedError{fmt.Errorf("found %s to put right: repeat each that has lost something", count(r.TornCount, "transfer")), "damaged"}, exitNo}
	}
	return err
}

type reconcileRun struct {
	books api.LedgerClient

	mu     sync.Mutex
	result reconcileResult
	// through is the name of an account up to which all have been found to add up, or empty.
	through string
}

func (r *reconcileRun) status() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	checked := "checked " + count(r.result.Accounts+int64(len(r.result.Damaged)), "account")
	if r.through != "" {
		return fmt.Sprintf("%s, and those up to %s add up", checked, blob(r.through))
	}
	return checked
}

// named checks an account that may be mistyped. That is asked last, since a damaged account can seem not to exist.
func (r *reconcileRun) named(cmd *cobra.Command, m ledger.Merchant) error {
	a := accountCall{r.books, m, ledgerapi.Merchant(m)}
	err := r.check(cmd.Context(), a.merchant)
	if err == nil && len(r.result.Damaged) == 0 {
		_, err = a.state(cmd)
	}
	return err
}

// all has the node check the small accounts as it lists them. A node of release 0.4 lists every account instead.
func (r *reconcileRun) all(ctx context.Context, prefix string) error {
	for req := (&api.ListAccountsRequest{Prefix: prefix, Limit: ledger.MaxList, SkipSound: true, After: []byte(r.through)}); ; {
		page, err := r.books.ListAccounts(ctx, req)
		if err != nil {
			return r.stopped(err)
		} else if prefix != "" && len(req.After)+len(page.Merchants) == 0 && page.SoundAccounts == 0 {
			return namedError{fmt.Errorf("no account starts with %.100q, so nothing was checked", prefix), "no-account"}
		}
		checks, checking := errgroup.WithContext(ctx)
		checks.SetLimit(accountsAtOnce)
		for _, m := range page.Merchants {
			checks.Go(func() error { return r.check(checking, m) })
		}
		if err := checks.Wait(); err != nil {
			return r.stopped(err)
		}
		r.mu.Lock()
		r.result.Accounts, r.result.Entries = r.result.Accounts+page.SoundAccounts, r.result.Entries+page.SoundEntries
		if req.After = page.Next; len(r.result.Damaged) == 0 {
			r.through = string(page.Next)
		}
		r.mu.Unlock()
		if len(page.Next) == 0 {
			return nil
		}
	}
}

// stopped says how to go on after err.
func (r *reconcileRun) stopped(err error) error {
	if r.through == "" {
		return err
	}
	return fmt.Errorf("%w\nThe accounts up to %s add up: give that as --after to go on from there", err, blob(r.through))
}

func (r *reconcileRun) check(ctx context.Context, m *api.Merchant) error {
	found, err := r.books.Reconcile(ctx, &api.AccountRequest{Merchant: m})
	name := ledger.Merchant{Region: m.Region, Number: m.Number}.Name()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch kind := ledgerErrorName(err); {
	case kind == "damaged" || kind == "keys-lost":
		r.result.Damaged = append(r.result.Damaged, damagedAccount{blob(name), err.Error()})
	case err != nil:
		return fmt.Errorf("checking %s: %w", name, err)
	default:
		r.result.Accounts++
		r.result.Entries += found.Entries
	}
	return nil
}

func (r *reconcileRun) transfers(cmd *cobra.Command) error {
	found, err := r.books.TornTransfers(cmd.Context(), new(api.TornTransfersRequest))
	if errors.Is(err, errLacksCall) {
		cmd.PrintErrf("Transfers were not checked for lost legs: %v.\n", err)
		return nil
	}
	for _, t := range found.GetTransfers() {
		account := ledger.Merchant{Region: t.Merchant.GetRegion(), Number: t.Merchant.GetNumber()}
		r.result.Torn = append(r.result.Torn, tornTransfer{t.Id, t.Transfer, blob(account.Name()), t.Sum, t.Unlinked, t.Contested})
	}
	r.result.TornCount = found.GetCount()
	return err
}
