package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// stalledAfter is how long a feed goes with no mark before the command says so.
const stalledAfter = 15 * time.Second

const feedHelp = `

A mark says that everything which committed by its time has been printed, and
has a cursor to resume from. With no cursor, the feed starts now, with a mark.
A resumed feed may repeat some lines, and misses none. Nodes keep changes for an
hour, unless 'start --history' says otherwise.

The command goes on through failures until it is stopped. It exits 1 if the
cursor is too old, is from another cluster, or is from before a recovery.`

func newFeedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "feed PREFIX",
		Short: "Print every change to the keys of a prefix, as it commits",
		Long: `Print every change to the keys of a prefix as it commits, in order for each key
group. The prefix '' has every key. With --json, each batch and each mark is one line.` + feedHelp,
		Example: `  leasekeeper feed --addr 127.0.0.1:7001 east/
  leasekeeper feed east/ --json --shard 1/4 --cursor "$(cat cursor)"`,
		Args: arguments(1, 1),
	}
	options := addFeedFlags(cmd)
	cluster := addClusterFlags(cmd, certs.Client)
	addEscapedFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		opts, err := options()
		if err != nil {
			return err
		}
		prefix, err := parseKey(cmd, args[0])
		if err != nil {
			return err
		}
		return cluster.withClient(cmd.Context(), func(c *client.Client) error {
			out := newFeedPrinter(cmd)
			defer out.stalled.Stop()
			for event, err := range c.Feed(cmd.Context(), clientSpan(keys.Prefix(prefix)), opts) {
				if mark := event.Mark; mark != nil {
					err = out.mark(mark.Cursor, mark.Time, mark.UnixMilli)
				} else if err == nil {
					err = out.print(newChangeLine(event.Change))
				}
				if err != nil && !errors.Is(err, context.Canceled) {
					return err
				}
			}
			return nil
		})
	}
	return cmd
}

// addFeedFlags returns the function that reads them.
func addFeedFlags(cmd *cobra.Command) func() (client.FeedOptions, error) {
	var opts client.FeedOptions
	shard := shardFlag{Count: 1}
	cmd.Flags().StringVar(&opts.Cursor, "cursor", "", "resume after the mark that had this `CURSOR` (default now)")
	cmd.Flags().Var(&shard, "shard", "take only share I of N equal shares of the key groups, counting from 0")
	cmd.Flags().DurationVar(&opts.MaxLag, "max-lag", feed.DefaultLag, "how far marks may trail the present, from 1s: less costs idle ranges more work")
	explicit(cmd.Flags(), "cursor", "shard")
	return func() (client.FeedOptions, error) {
		// An unset shell variable must not start the feed now, and so skip changes.
		if _, err := feed.ParseCursor(opts.Cursor); err != nil && cmd.Flags().Changed("cursor") {
			return opts, usagef(cmd, "--cursor: %w", err)
		}
		if opts.MaxLag < feed.MinLag {
			return opts, usagef(cmd, "--max-lag is %v, and must be at least %v", opts.MaxLag, feed.MinLag)
		}
		if shard.Index < 0 || shard.Index >= shard.Count {
			return opts, usagef(cmd, "there is no shard %v: they are 0/%d to %d/%[2]d", &shard, shard.Count, shard.Count-1)
		}
		if shard.Count > math.MaxInt32 {
			return opts, usagef(cmd, "there can be at most %d shards", math.MaxInt32)
		}
		opts.Shard, opts.Shards = shard.Index, shard.Count
		return opts, nil
	}
}

// feedPrinter writes each line at once, since its reader is waiting for it.
type feedPrinter struct {
	cmd     *cobra.Command
	asJSON  bool
	stalled *time.Timer
}

func newFeedPrinter(cmd *cobra.Command) feedPrinter {
	return feedPrinter{cmd, wantsJSON(cmd), time.AfterFunc(stalledAfter, func() {
		cmd.PrintErrf("There has been no mark for %v. The feed is catching up, or is waiting for a node or a range: 'leasekeeper status' shows what is down.\n", stalledAfter)
	})}
}

func (p feedPrinter) print(line fmt.Stringer) error {
	if p.asJSON {
		return writeJSON(p.cmd.OutOrStdout(), line)
	}
	_, err := fmt.Fprintln(p.cmd.OutOrStdout(), line)
	return err
}

func (p feedPrinter) mark(cursor string, timestamp, unixMilli int64) error {
	p.stalled.Reset(stalledAfter)
	return p.print(markLine{cursor, timestamp, markTime(unixMilli)})
}

func markTime(unixMilli int64) string {
	return time.UnixMilli(unixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}

type markLine struct {
	Cursor string `json:"cursor"`
	// Through is to be compared with commit times.
	Through int64  `json:"through,string"`
	Time    string `json:"time"`
}

func (l markLine) String() string { return "mark\t" + l.Cursor + "\t" + l.Time }

type changeLine struct {
	CommitTime   int64         `json:"commit_time,string"`
	Revision     int64         `json:"revision,string"`
	Transaction  string        `json:"transaction,omitempty"`
	Puts         []changedKey  `json:"puts,omitempty"`
	Deletes      []blob        `json:"deletes,omitempty"`
	DeletedSpans []deletedSpan `json:"deleted_spans,omitempty"`
	LostKeys     bool          `json:"lost_keys_changed,omitempty"`
	BeforeStart  bool          `json:"before_start,omitempty"`
}

type changedKey struct {
	Key     blob  `json:"key"`
	Value   blob  `json:"value"`
	Version int64 `json:"version,string"`
}

type deletedSpan struct {
	From blob `json:"from"`
	To   blob `json:"to"`
}

func newChangeLine(c *client.Change) changeLine {
	l := changeLine{CommitTime: c.CommitTime, Revision: c.Revision, Transaction: hex.EncodeToString(c.TransactionId)}
	l.LostKeys, l.BeforeStart = c.LostKeysChanged, c.BeforeStart
	for _, kv := range c.Puts {
		l.Puts = append(l.Puts, changedKey{kv.Key, kv.Value, kv.Version})
	}
	for _, key := range c.Deletes {
		l.Deletes = append(l.Deletes, key)
	}
	for _, span := range c.DeletedSpans {
		l.DeletedSpans = append(l.DeletedSpans, deletedSpan{span.Start, span.End})
	}
	return l
}

func (l changeLine) String() string {
	var lines []string
	if l.LostKeys {
		lines = append(lines, "lost-keys-changed")
	}
	for _, kv := range l.Puts {
		lines = append(lines, fmt.Sprintf("put\t%v\t%v", kv.Key, kv.Value))
	}
	for _, key := range l.Deletes {
		lines = append(lines, fmt.Sprintf("delete\t%v", key))
	}
	for _, span := range l.DeletedSpans {
		lines = append(lines, fmt.Sprintf("delete-span\t%v\t%v", span.From, span.To))
	}
	return strings.Join(lines, "\n")
}
