package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ledgerapi/sheet"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// maxImportBytes bounds memory, since a whole file is checked before any of it is posted.
	maxImportBytes = 256 << 20
	// accountsAtOnce is how many accounts a command works on together.
	accountsAtOnce = 32
	// A batch has this many rows or bytes of data, or else this many accounts. One account's rows then take two round trips.
	importBatchRows, importBatchBytes, importBatchAccounts = 2000, 1 << 20, 500
	// shownMistakes is how many of many errors are printed.
	shownMistakes = 20
)

func newLedgerImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Post the rows of a CSV file",
		Long: `Post the rows of a CSV file, or of standard input if FILE is -. It has the columns
account, id and amount, and may have time, effective, kind, data and currency. Commas,
semicolons or tabs may separate them. A time starts with its year, and is in UTC unless
it gives a zone. No two rows of one account may have the same ID.

A row counts in the books from its effective date, or else from the day of its time.
Its kind is post or transfer. The rows of the kind transfer that share an ID are the
legs of one transfer. Those are made after the posts, in no fixed order.

Any other column refuses the file, since it may mark a row as a debit or as failed.
If it changes nothing about what is to be posted, name it with --ignore-column.

Nothing is posted unless every row can be read, and every account is open and has its
rows' currency. Each account's rows are then posted in order. If the command stops,
run it again: no row is posted twice. A row whose ID already belongs to another post,
whose date has been closed, or that would overflow the balance, is named and left out,
and the command then fails.

A statement's legs are never posted. Repeat their transfers and captures first.`,
		Example: `  leasekeeper ledger import sales.csv
  leasekeeper ledger import export.csv --ignore-column note --ignore-column 'card type'`,
		Args: arguments(1, 1),
	}
	ignored := cmd.Flags().StringArray("ignore-column", nil, "leave out the column with this `NAME`; it may be repeated")
	cluster := addLedgerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text, err := readInput(cmd, args[0], maxImportBytes)
		if err != nil {
			return err
		}
		file, err := sheet.Read(text, *ignored...)
		if err != nil {
			return exitError{fmt.Errorf("%w\nNothing was posted", err), exitUsage}
		}
		return cluster.withLedger(func(books api.LedgerClient) error {
			run := &importRun{
				books: books, batches: newBatcher(books), accounts: file.Accounts, payments: file.Payments, statement: file.Statement,
				currencies: map[ledger.Merchant]string{}, result: importResult{Refused: []refusedRow{}},
			}
			status := func() string { return run.status(file.RowCount) }
			result, err := meanwhile(cmd, status, func() (importResult, error) { return run.all(cmd.Context()) })
			if err != nil {
				return err
			}
			return cmp.Or(printWritten(cmd, result, result.print), result.err())
		})
	}
	return cmd
}

type importResult struct {
	Posted   int          `json:"posted"`
	Repeated int          `json:"repeated"`
	Refused  []refusedRow `json:"refused"`
}

type refusedRow struct {
	Line    int    `json:"line"`
	Account blob   `json:"account"`
	ID      blob   `json:"id"`
	Error   string `json:"error"`
}

func (r importResult) print(w io.Writer) {
	fmt.Fprintf(w, "%s posted, %d posted earlier, %d refused\n", count(r.Posted, "row"), r.Repeated, len(r.Refused))
}

func (r importResult) err() error {
	if len(r.Refused) == 0 {
		return nil
	}
	code, name, mistakes := exitNo, r.Refused[0].Error, make([]error, len(r.Refused))
	for i, row := range r.Refused {
		if row.Error == "conflict" {
			code, name = exitFailed, row.Error
		}
		mistakes[i] = fmt.Errorf("line %d: the ID %s of %s %s", row.Line, row.ID, row.Account, rowRefusals[row.Error])
	}
	return exitError{namedError{firstMistakes(mistakes), name}, code}
}

// rowRefusals has the final answers that leave a row out, by their names.
var rowRefusals = map[string]string{
	"declined":      "was declined",
	"conflict":      "is in conflict with an earlier post, which has another amount or other data",
	"period-closed": "is effective on a day that has been closed (period-closed)",
}

func firstMistakes(all []error) error {
	if len(all) > shownMistakes {
		return fmt.Errorf("%w\nand %d more", errors.Join(all[:shownMistakes]...), len(all)-shownMistakes)
	}
	return errors.Join(all...)
}

// importRun posts one file.
type importRun struct {
	books    api.LedgerClient
	batches  *batcher
	accounts []*sheet.Account
	payments []*sheet.Payment
	// statement means that the legs are in no payment.
	statement bool
	calendar  importCalendar

	// checked counts the accounts whose states have been asked for.
	checked atomic.Int64

	mu sync.Mutex
	// currencies has each account's, if the file has payments.
	currencies map[ledger.Merchant]string
	result     importResult
}

func (r *importRun) status(rows int) string {
	if checked := int(r.checked.Load()); checked < len(r.accounts) {
		return fmt.Sprintf("checked %d of %s", checked, count(len(r.accounts), "account"))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return fmt.Sprintf("posted %d of %s", r.result.Posted+r.result.Repeated+len(r.result.Refused), count(rows, "row"))
}

func (r *importRun) all(ctx context.Context) (importResult, error) {
	err := r.checkAccounts(ctx)
	if err == nil {
		err = cmp.Or(r.checkPayments(), r.checkDates(ctx))
	}
	if err == nil && r.statement {
		err = r.checkLegs(ctx)
	}
	if err != nil {
		return importResult{}, fmt.Errorf("%w\nNothing was posted", err)
	}
	if err = r.eachPart(ctx, r.post); err == nil {
		err = r.transfer(ctx)
	}
	switch {
	case ledgerErrorName(err) != "":
		return importResult{}, fmt.Errorf("%w\nSome rows may have been posted: put that right, and import the same file again", err)
	case err != nil:
		return importResult{}, exitError{fmt.Errorf("%w\nSome rows may have been posted: import the same file again to post the rest", err), exitUnknown}
	}
	slices.SortStableFunc(r.result.Refused, func(a, b refusedRow) int { return a.Line - b.Line })
	return r.result, nil
}

// eachPart calls work for runs of accounts, several at a time. first is the position of a run's first account.
func (r *importRun) eachPart(ctx context.Context, work func(ctx context.Context, first int, accounts []*sheet.Account) error) error {
	// A few accounts with many rows each still go side by side.
	size := min(len(r.accounts)/accountsAtOnce+1, importBatchAccounts)
	calls, running := errgroup.WithContext(ctx)
	calls.SetLimit(min(accountsAtOnce, max(4, importBatchRows*2/size)))
	for first := 0; first < len(r.accounts) && running.Err() == nil; first += size {
		calls.Go(func() error { return work(running, first, r.accounts[first:min(first+size, len(r.accounts))]) })
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}

func (r *importRun) checkAccounts(ctx context.Context) error {
	mistakes := make([]error, len(r.accounts))
	err := r.eachPart(ctx, func(ctx context.Context, first int, accounts []*sheet.Account) error {
		var calls []*api.BatchCall
		for _, account := range accounts {
			m := ledgerapi.Merchant(account.Merchant)
			calls = append(calls,
				&api.BatchCall{Call: &api.BatchCall_GetAccount{GetAccount: &api.AccountRequest{Merchant: m}}},
				&api.BatchCall{Call: &api.BatchCall_PostAll{PostAll: &api.PostAllRequest{Merchant: m}}}) // This only tries the right to post.
		}
		answers, failures := r.batches.call(ctx, calls)
		r.checked.Add(int64(len(accounts)))
		for i, account := range accounts {
			switch state, err := answers[2*i].GetGetAccount(), cmp.Or(failures[2*i], failures[2*i+1]); {
			case ledgerErrorName(err) != "":
				mistakes[first+i] = fmt.Errorf("line %d: %w", account.FirstLine, err)
			case err != nil:
				return err
			case state.GetClosed():
				mistakes[first+i] = fmt.Errorf("line %d: %w: %s", account.FirstLine, namedError{ledger.ErrClosed, "closed"}, account.Merchant.Name())
			default:
				if mistakes[first+i] = cmp.Or(checkCurrency(account, state.GetCurrency()), r.checkOrderFree(account, state)); len(r.payments) > 0 {
					r.mu.Lock()
					r.currencies[account.Merchant] = state.GetCurrency()
					r.mu.Unlock()
				}
			}
		}
		return nil
	})
	return cmp.Or(err, adviseOpening(firstMistakes(slices.DeleteFunc(mistakes, func(err error) bool { return err == nil }))))
}

// checkCurrency names an account's first row in another currency. An account from before currencies takes any one.
func checkCurrency(account *sheet.Account, currency string) error {
	for row := range account.Rows() {
		if currency = cmp.Or(currency, row.Currency); row.Currency != "" && !strings.EqualFold(row.Currency, currency) {
			return namedError{fmt.Errorf("line %d: the row is in %.20q, and %s is in %.20q", row.Line, row.Currency, row.Merchant.Name(), currency), "currency"}
		}
	}
	return nil
}

// post sends one batch at a time, with at most one call for each account. So each account's rows stay in order.
func (r *importRun) post(ctx context.Context, _ int, accounts []*sheet.Account) error {
	var rows []sheet.Row
	size := 0
	for _, account := range accounts {
		for row := range account.Rows() {
			if row.Kind != sheet.Post {
				continue
			}
			if rows, size = append(rows, row), size+len(row.Data); len(rows) == importBatchRows || size >= importBatchBytes {
				if err := r.postInOneBatch(ctx, rows); err != nil {
					return err
				}
				rows, size = rows[:0], 0
			}
		}
	}
	return r.postInOneBatch(ctx, rows)
}

func (r *importRun) postInOneBatch(ctx context.Context, rows []sheet.Row) error {
	var calls []*api.BatchCall
	var req *api.PostAllRequest
	for i, row := range rows {
		if i == 0 || row.Merchant != rows[i-1].Merchant {
			req = &api.PostAllRequest{Merchant: ledgerapi.Merchant(row.Merchant)}
			calls = append(calls, &api.BatchCall{Call: &api.BatchCall_PostAll{PostAll: req}})
		}
		req.Postings = append(req.Postings, r.postingOf(row))
	}
	answers, failures := r.batches.call(ctx, calls)
	for i, call := range calls {
		if failures[i] != nil {
			return fmt.Errorf("posting to %s from line %d: %w", rows[0].Merchant.Name(), rows[0].Line, failures[i])
		}
		r.note(rows, answers[i].GetPostAll().GetAnswers())
		rows = rows[len(call.GetPostAll().Postings):]
	}
	return nil
}

func (r *importRun) postingOf(row sheet.Row) *api.Posting {
	p := &api.Posting{Id: row.ID, Amount: row.Amount, Data: row.Data, EffectiveDate: r.calendar.dateOf(row)}
	if !row.Time.IsZero() {
		p.UnixMilli = new(row.Time.UnixMilli())
	}
	return p
}

func (r *importRun) note(rows []sheet.Row, answers []*api.PostAnswer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, answer := range answers {
		switch row, receipt := rows[i], answer.GetReceipt(); {
		case receipt == nil:
			r.result.Refused = append(r.result.Refused, refusedRow{row.Line, blob(row.Merchant.Name()), blob(row.ID), answer.GetError()})
		case receipt.Repeat:
			r.result.Repeated++
		default:
			r.result.Posted++
		}
	}
}
