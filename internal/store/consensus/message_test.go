package consensus

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

func TestDecodeAdmitsOnlyAPeersMessages(t *testing.T) {
	for name, m := range map[string]Message{
		"no kind":                     {From: 1, To: 2, Term: 1},
		"an unknown kind":             {Kind: Decline + 1, From: 1, To: 2, Term: 1},
		"from nobody":                 {Kind: Vote, To: 2, Term: 1},
		"from the receiver itself":    {Kind: VoteReply, From: 2, To: 2, Term: 1},
		"term 0":                      {Kind: Append, From: 1, To: 2},
		"an answer that is overdue":   {Kind: Answer, From: 1, To: 2, Term: 1, Wait: -1},
		"an entry that is no command": {Kind: Append, From: 1, To: 2, Term: 1, entries: []raftlog.Entry{{Data: []byte{0x7f}}}},
		"or no membership change":     {Kind: Append, From: 1, To: 2, Term: 1, entries: []raftlog.Entry{{Conf: true, Data: []byte{7}}}},
	} {
		if r := wire.NewReader(m.Encode(nil)); !errors.Is(new(Message).Decode(&r), wire.ErrMalformed) {
			t.Errorf("%s: it was admitted", name)
		}
	}
}

// A new leader takes this as the last holder's word that it has stopped serving.
func TestLeftTermsBelow(t *testing.T) {
	want := map[Kind]uint64{Append: 5, AppendReply: 5, Ping: 5, PingReply: 5, Vote: 5, VoteReply: 5, TakeOver: 5, Resign: 6, Relay: 5}
	for kind := Append; kind <= Decline; kind++ {
		if got := (&Message{Kind: kind, Term: 5}).LeftTermsBelow(); got != want[kind] {
			t.Errorf("kind %d in term 5: got %d, want %d", kind, got, want[kind])
		}
	}
}

func FuzzMessage(f *testing.F) {
	check := func(t testing.TB, want Message) {
		var got Message
		r := wire.NewReader(want.Encode(nil))
		err := got.Decode(&r)
		if diff := cmp.Diff(want, got, cmp.AllowUnexported(Message{}), cmpopts.EquateEmpty()); diff != "" || err != nil || r.More() {
			t.Fatalf("error %v (-encoded +decoded):\n%s", err, diff)
		}
	}
	for kind := Append; kind <= Decline; kind++ {
		m := Message{Range: 7, Kind: kind, From: 1, To: 2, Term: 5, Priority: Priority(kind) % Announced, index: 10, logTerm: 4, commit: 9}
		switch kind {
		case Supply:
			m.end, m.entries = replica.Position{Index: 20, Term: 5}, []raftlog.Entry{{Index: 11, Term: 4}}
		case Append, Relay:
			change := encodeChange(new(ranges.Descriptor), new(ranges.Descriptor), (&replica.Command{Kind: replica.Reconfigure, Step: leave}).Encode())
			m.entries = []raftlog.Entry{{Index: 11, Term: 4}, {Index: 12, Term: 5, Conf: true, Data: change}}
		case AppendReply:
			m.reject, m.hint = true, 8
		case Vote, Question, Answer:
			m.About, m.Wait = support.Subject{Node: 3, Process: 6}, support.MaxLength
		case OutOfBand:
			m.SetOutOfBand(10, []byte("lookups"))
		default:
		}
		for _, m.RecoveryEpoch = range []ranges.RecoveryEpoch{0, 1 << 50} {
			if kind == Append {
				m.Overrides = replica.Position{Index: 8, Term: 3}
			}
			check(f, m)
			f.Add(m.Encode(nil))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m Message
		if r := wire.NewReader(data); m.Decode(&r) == nil {
			check(t, m)
		}
	})
}
