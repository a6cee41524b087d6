package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ledgerapi/sheet"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// leaveSilentNode is how long a feed waits for a response before it chooses a node again. Its node may be cut off.
	leaveSilentNode = 8 * time.Second
	feedRetryPause  = 200 * time.Millisecond
)

func newLedgerFeedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "feed",
		Short: "Print every entry as it is posted",
		Long: `Print every entry as it is posted, in order for each account. With --json, the
entries whose commit_time is at most a mark's "through" have all the legs of a
transfer or none.` + feedHelp,
		Example: `  leasekeeper ledger feed --json
  leasekeeper ledger feed --json --prefix east/ --shard 1/4 --cursor "$(cat cursor)"`,
		Args: arguments(0, 0),
	}
	options := addFeedFlags(cmd)
	prefix := addAccountPrefixFlag(cmd)
	events := cmd.Flags().Bool("events", false, "also print holds, their ends, declines, opens and closes")
	cluster := addLedgerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		opts, err := options()
		if err != nil {
			return err
		}
		security, err := certs.CallerDialing(cluster.certs, certs.Client)
		if err != nil {
			return err
		}
		f := ledgerFeed{
			conn: &ledgerConn{cluster: cluster, pool: rpc.NewPool(security)}, out: newFeedPrinter(cmd), printed: map[string]printedEntry{}, told: map[toldEvent]int64{},
			request: &api.LedgerFeedRequest{
				Events: *events, Prefix: prefix(), Cursor: opts.Cursor, Shard: uint32(opts.Shard), Shards: uint32(opts.Shards), MaxLagMillis: uint32(min(opts.MaxLag, time.Hour).Milliseconds()),
			},
		}
		defer f.conn.pool.Close()
		if err := checkNewFlags(cmd, api.NewLedgerClient(f.conn)); err != nil {
			return err
		}
		defer f.out.stalled.Stop()
		return f.run(cmd.Context())
	}
	return cmd
}

// addAccountPrefixFlag returns the function that gives --prefix as a prefix of keys.
func addAccountPrefixFlag(cmd *cobra.Command) func() string {
	prefix := cmd.Flags().String("prefix", "", "only the accounts of a region or a merchant, such as east/ or east/acct_1NfZ/, or one account, such as east/42")
	return func() string {
		if m, err := ledger.ParseMerchant(*prefix); err == nil {
			return m.String()
		}
		return *prefix
	}
}

// ledgerFeed follows the Ledger service's feed at one node after another.
type ledgerFeed struct {
	conn *ledgerConn
	out  feedPrinter
	// request has the cursor of the last mark.
	request *api.LedgerFeedRequest
	// printed has the last entry of each account that has had one lately, since the next node repeats some.
	printed map[string]printedEntry
	// told has the commit times of the latest events, likewise.
	told map[toldEvent]int64
}

type toldEvent struct {
	account, kind, id string
	revision          int64
}

type printedEntry struct{ seq, commitTime int64 }

// run returns nil once ctx has ended.
func (f *ledgerFeed) run(ctx context.Context) error {
	for running := true; running; running = system.Pause(ctx, feedRetryPause) {
		node, err := f.conn.choose(ctx, true)
		// If no node has ever answered, the address is probably wrong.
		if err != nil && ctx.Err() == nil && (node.cluster == "" || follow.CertificateRefused(err)) {
			return err
		} else if err != nil {
			continue
		}
		if err := f.followAt(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

// followAt returns nil if the feed should go on at some node.
func (f *ledgerFeed) followAt(ctx context.Context, node probed) error {
	ctx, cancel := context.WithCancel(rpc.ForCluster(ctx, node.cluster))
	defer cancel()
	silent := time.AfterFunc(leaveSilentNode, cancel)
	defer silent.Stop()
	stream, err := api.NewLedgerClient(node.conn).Feed(ctx, f.request)
	if err != nil {
		return finalFeedError("", err)
	}
	for {
		resp, err := stream.Recv()
		if err != nil {
			return finalFeedError(strings.Join(stream.Trailer().Get(ledgerapi.ErrorTrailer), ""), err)
		}
		silent.Stop()
		if err := f.print(resp); err != nil {
			return err
		}
		silent.Reset(leaveSilentNode)
	}
}

// finalFeedError returns nil unless every node would end the call in the same way.
func finalFeedError(name string, err error) error {
	message := strings.TrimPrefix(status.Convert(err).Message(), name+": ")
	switch code := status.Code(err); {
	case code == codes.PermissionDenied, name != "" && code != codes.Unavailable && code != codes.ResourceExhausted:
		return namedError{errors.New(message), cmp.Or(name, "denied")}
	}
	return nil
}

func (f *ledgerFeed) print(resp *api.LedgerFeedResponse) error {
	for _, problem := range resp.Damage {
		f.out.cmd.PrintErrln(safeLines(problem))
	}
	for _, e := range resp.Events {
		event := toldEvent{string(accountName(e.Merchant)), e.Kind, e.Id, e.Revision}
		if _, repeated := f.told[event]; repeated {
			continue
		}
		f.told[event] = e.CommitTime
		line := eventLine{accountName(e.Merchant), e.Kind, blob(e.Id), e.Held, expiryOf(e.ExpiresUnixMilli), e.Currency, e.Revision, e.CommitTime}
		if err := f.out.print(line); err != nil {
			return err
		}
	}
	for _, posted := range resp.Entries {
		e, account := posted.GetEntry(), ledger.Merchant{Region: posted.Merchant.GetRegion(), Number: posted.Merchant.GetNumber()}.Name()
		if e.GetSeq() <= f.printed[account].seq && posted.CommitTime <= f.printed[account].commitTime {
			continue
		}
		f.printed[account] = printedEntry{e.GetSeq(), max(posted.CommitTime, f.printed[account].commitTime)}
		line := entryLine{blob(account), e.Seq, append(e.RawId, e.Id...), e.Amount, e.Balance, sheet.Time(e), e.EffectiveDate, e.Transfer, e.Capture, e.Data, e.DataElsewhere, posted.CommitTime}
		if err := f.out.print(line); err != nil {
			return err
		}
	}
	mark := resp.Mark
	if mark == nil {
		return nil
	}
	f.request.Cursor = mark.Cursor
	// A transfer's leg can be repeated for as long after its commit as it took to resolve.
	const longestUsualResolution = 5 * time.Second
	settled := mark.Time - longestUsualResolution.Microseconds()
	maps.DeleteFunc(f.printed, func(_ string, last printedEntry) bool { return last.commitTime < settled })
	maps.DeleteFunc(f.told, func(_ toldEvent, commitTime int64) bool { return commitTime < settled })
	return f.out.mark(mark.Cursor, mark.Time, mark.UnixMilli)
}

type entryLine struct {
	Account       blob   `json:"account"`
	Seq           int64  `json:"seq,string"`
	ID            blob   `json:"id"`
	Amount        int64  `json:"amount,string"`
	Balance       int64  `json:"balance,string"`
	Time          string `json:"time,omitempty"`
	Effective     string `json:"effective,omitempty"`
	Transfer      string `json:"transfer,omitempty"`
	Capture       bool   `json:"capture,omitempty"`
	Data          blob   `json:"data,omitempty"`
	DataElsewhere bool   `json:"data_elsewhere,omitempty"`
	CommitTime    int64  `json:"commit_time,string"`
}

func (l entryLine) String() string {
	return fmt.Sprintf("entry\t%v\t%d\t%v\t%d\t%d", l.Account, l.Seq, l.ID, l.Amount, l.Balance)
}

type eventLine struct {
	Account    blob      `json:"account"`
	Event      string    `json:"event"`
	ID         blob      `json:"id,omitempty"`
	Held       int64     `json:"held,string,omitempty"`
	Expires    time.Time `json:"expires,omitzero"`
	Currency   string    `json:"currency,omitempty"`
	Revision   int64     `json:"revision,string"`
	CommitTime int64     `json:"commit_time,string"`
}

func (l eventLine) String() string {
	if l.Held > 0 {
		return fmt.Sprintf("%s\t%v\t%v\t%d", l.Event, l.Account, l.ID, l.Held)
	} else if len(l.ID) > 0 {
		return fmt.Sprintf("%s\t%v\t%v", l.Event, l.Account, l.ID)
	}
	return fmt.Sprintf("%s\t%v\t%s", l.Event, l.Account, l.Currency)
}
