package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/cut"
)

func TestTheSharesHaveEveryPieceAndEveryKeyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, count := new(Manifest), rapid.IntRange(1, 12).Draw(t, "shards")
		for i, size := range rapid.SliceOfN(rapid.Int64Range(0, 1<<40), 1, 30).Draw(t, "sizes") {
			p := Piece{File: i, Size: size}
			p.Start, p.End = []byte{byte(2*i + 1)}, []byte{byte(2*i + 2)} // Each has a gap on both sides.
			m.Pieces = append(m.Pieces, p)
		}
		var spans []keys.Span
		taken := 0
		for index := range count {
			v := Verified{Manifest: m, share: Shard{index, count}.share(m.Pieces)}
			for _, p := range v.share {
				if taken++; p.File != taken-1 {
					t.Fatalf("shard %d has piece %d after piece %d", index, p.File, taken-2)
				}
			}
			if len(v.share) > 0 {
				spans = append(spans, v.span())
			}
		}
		if gaps, err := cut.Gaps(spans); taken != len(m.Pieces) || len(gaps) > 0 || err != nil {
			t.Fatalf("the shards have %d pieces, and leave out %v: %v", taken, gaps, err)
		}
	})
}

func TestWhenAnotherShardIsGivenUp(t *testing.T) {
	const member = "member-1-of-2 "
	// The listings are 40 s apart, and the longest wait is a minute.
	for name, c := range map[string]struct {
		listings []string
		want     string
	}{
		"it starts late":         {[]string{"", member, member}, "<nil>"},
		"it never starts":        {[]string{"", ""}, "did not start"},
		"it works for long":      {[]string{member, member + "heartbeat-1-1", member + "heartbeat-1-2", member + "heartbeat-1-3"}, "<nil>"},
		"it is killed":           {[]string{member + "heartbeat-1-1", member + "heartbeat-1-1 heartbeat-11-2", member + "heartbeat-1-1"}, "no sign of life"},
		"it fails":               {[]string{member, ""}, "has stopped"},
		"it dies with work done": {[]string{member, member + "report-1", member + "report-1"}, "<nil>"},
	} {
		now := time.Now()
		other := teammate{Shard: Shard{1, 2}, heardAt: now}
		var err error
		for _, listing := range c.listings {
			now = now.Add(40 * time.Second)
			err = errors.Join(err, other.judge(strings.Fields(listing), now, time.Minute))
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("when %s: got %v", name, err)
		}
	}
}

func TestShardZeroClearsUpAfterOneThatWasKilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, opts := t.Context(), storeAt(t, t.TempDir()), patient
		opts.Shard = Shard{0, 2}
		team, err := joinTeam(ctx, store, opts)
		if err := errors.Join(err, store.Folder(teamFolder).Put(ctx, memberName(Shard{1, 2}), nil), store.Put(ctx, dataName(3), nil)); err != nil {
			t.Fatal(err)
		}
		<-team.ctx.Done()
		team.claimed = true
		team.leave(ctx, context.Cause(team.ctx))
		if err := checkEmpty(ctx, store); err != nil {
			t.Error(err)
		}
	})
}
