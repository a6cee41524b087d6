package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/backup/unfinished"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Poll is what the ranges that a backup leaves out knew, at its instant, of the transactions that were open in the others.
// Without it, a backup of some prefixes could not decide those, and each would cost it a key group.
type Poll struct {
	// Groups were asked. One that has no record in Votes had not voted.
	Groups [][]byte `json:"groups,omitempty"`
	// Votes are records without their writes.
	Votes [][]byte `json:"votes,omitempty"`
}

func (p Poll) with(other Poll) Poll {
	return Poll{slices.Concat(p.Groups, other.Groups), slices.Concat(p.Votes, other.Votes)}
}

func (p Poll) records() (records []*txn.Record, _ error) {
	for _, vote := range p.Votes {
		record, err := unfinished.Decode(vote)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// poll follows copyAll. A group whose range is down is not asked, and leaves its transactions undecided.
func (in *instant) poll(ctx context.Context) (p Poll, _ error) {
	wanted, open := keysUnder(in.opts.Prefixes), map[txn.ID]bool{}
	groups := map[string]bool{}
	for _, r := range in.parts {
		for _, group := range r.Groups {
			if _, copied := wanted.Find(group); r.Open() && !copied {
				open[r.ID], groups[string(group)] = true, true
			}
		}
	}
	asked, deadline := map[*mark]bool{}, time.Now().Add(marksStall)
	for group := range groups {
		m := in.markOf([]byte(group))
		for m == nil && time.Now().Before(deadline) && system.Pause(ctx, markEvery) {
			m = in.markOf([]byte(group))
		}
		if m != nil {
			p.Groups, asked[m] = append(p.Groups, []byte(group)), true
		}
	}
	marks := slices.Collect(maps.Keys(asked))
	found := make([][]*txn.Record, len(marks))
	err := spread(rpc.ForCluster(ctx, in.id), leastParallel, len(marks), new(Progress), func(ctx context.Context, _, i int) error {
		_, err := in.trySources(ctx, marks[i], nil, func(s *source) (_ int64, err error) {
			found[i], err = in.fetchParts(ctx, s, marks[i])
			return 0, err
		})
		return err
	})
	if err != nil {
		return Poll{}, fmt.Errorf("asking other ranges for their votes: %w", err)
	}
	for _, r := range slices.Concat(found...) {
		if open[r.ID] {
			unfinished.KeepOnlyVote(r)
			p.Votes = append(p.Votes, r.Encode())
		}
	}
	return p, nil
}

// markOf also finds the ranges that are not being copied. It returns nil if none has been pinned with the key.
func (in *instant) markOf(key []byte) *mark {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, m := range in.found {
		if m.span.Contains(key) {
			return m
		}
	}
	return nil
}

var errPastParts = errors.New("the export has come to its keys")

// fetchParts reads only the start of an export, which has the records of its transactions.
func (in *instant) fetchParts(ctx context.Context, s *source, m *mark) (parts []*txn.Record, _ error) {
	_, _, err := in.export(ctx, s, m, io.Discard, newMeter(0, new(Progress)), func(kv *api.KeyValue) error {
		if len(kv.Key) > 0 {
			return errPastParts
		}
		return collectPart(&parts, kv)
	})
	if errors.Is(err, errPastParts) {
		err = nil
	}
	return parts, err
}
