package replica

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/proof"
)

var commands = []Command{
	{Kind: Acquire, Period: later, Epoch: 100, Seen: held.Release(2), Holder: rival},
	{Kind: Acquire, Period: later, Time: 5, Seen: held, Holder: rival, Early: true},
	{Kind: Renew, Sequence: 3, Period: later, Epoch: 1 << 63},
	{Kind: Renew, Sequence: 3, Period: later, Succession: lease.Succession{Heirs: lease.Heirs{2, 5}, Load: 25_000}},
	{Kind: Renew, Sequence: 3, Period: later, Redates: true, Time: 5},
	{Kind: Release, Sequence: 3, Target: 2},
	{Kind: Release, Sequence: 3, Target: 2, Early: true},
	{Kind: Write, Sequence: 3, Data: []byte("effects"), Over: Position{20, 5}, Revision: 9, Growth: -40, Import: true},
	{Kind: Write, Sequence: 3, Data: []byte("effects"), Loss: &LossChange{Span: keys.Span{Start: []byte("c"), End: []byte("d")}, Lost: true}},
	{Kind: Write, Sequence: 3, Data: []byte("effects"), Revision: 9, Time: 1 << 50, Parts: 2},
	{Kind: Write, Sequence: 3, Data: []byte("effects"), Time: 1, Loss: &LossChange{Span: keys.Span{Start: []byte("c"), End: []byte("d")}}},
	{Kind: Write, Sequence: 3, Data: []byte("effects"), Time: 1, Mark: 1 << 60, Loss: &LossChange{Span: keys.Span{Start: []byte("c"), End: []byte("d")}}},
	{Kind: Write, Sequence: 3, Time: 1, Import: true, Books: &account.Books{Revision: 9, Closed: 20_000, Zone: "Europe/Berlin", Strict: true}},
	{Kind: Resize, Sequence: 3, Data: []byte("m"), Growth: -40},
	{Kind: Outbid, Sequence: 3, Generation: 9},
	{Kind: Prove, Sequence: 3, Names: []proof.Name{{Replica: 2, Incarnation: 1 << 63}, {Replica: 4, Incarnation: 6}}},
	{Kind: NewEpoch, Recovery: 1 << 50, Forked: true},
	{Kind: Split, Sequence: 3, Data: []byte("c"), Right: 8, Over: Position{20, 5}},
	{Kind: Split, Sequence: 3, Data: []byte("c"), Right: 8, Provisional: true},
	{Kind: Seal, Sequence: 3, Over: Position{20, 5}},
	{Kind: Keep, Sequence: 3},
	{Kind: Merge, Sequence: 3, Data: []byte("contents"), Over: Position{20, 5}, Sealed: &State{
		Desc: &ranges.Descriptor{ID: 8, Span: keys.Span{Start: []byte("m")}, Generation: 9, Merged: 7, EndSince: 8, Provisional: true, Sealed: true}, Revision: 4,
	}},
	{Kind: Reconfigure, Sequence: 3, Generation: 4, Step: ranges.Step{Kind: ranges.EnterJoint, Node: 4, Region: "west", Outgoing: 3}},
}

func checkCommand(t testing.TB, want Command) {
	t.Helper()
	got, err := DecodeCommand(want.Encode())
	if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" || err != nil {
		t.Fatalf("error %v (-encoded +decoded):\n%s", err, diff)
	}
}

func TestDecodeCommandRefuses(t *testing.T) {
	if _, err := DecodeCommand((&Command{Kind: format2 - 1}).Encode()); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("an unknown kind: got %v", err)
	}
	for _, c := range commands {
		data := c.Encode()
		for n := 1; n < len(data)-len(c.Data); n++ {
			if _, err := DecodeCommand(data[:n]); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("%d bytes of %+v: got %v", n, c, err)
			}
		}
	}
}

// Whatever decodes also applies without a panic.
func FuzzCommand(f *testing.F) {
	for _, c := range commands {
		checkCommand(f, c)
		f.Add(c.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := DecodeCommand(data); err == nil {
			if KindOf(data) != c.Kind {
				t.Fatalf("KindOf takes %+v for kind %d", c, KindOf(data))
			}
			if !c.Format1 {
				checkCommand(t, c)
			}
			s := present()
			next(&s, 5, c)
			if s.Lease.Sequence < held.Sequence || s.Mark < present().Mark {
				t.Fatalf("%+v took the range back to %+v", c, s)
			}
		}
	})
}

func FuzzProgress(f *testing.F) {
	check := func(t testing.TB, want State) {
		got := State{Desc: want.Desc}
		if err := got.DecodeProgress(want.AppendProgress(nil)); err != nil || !cmp.Equal(got, want) {
			t.Fatalf("%+v came back as %+v, %v", want, got, err)
		}
	}
	named := present()
	named.Roll = proof.Roll{Strict: true}.With([]proof.Name{{Replica: 2, Incarnation: 6}}, named.Desc)
	for _, s := range []State{{Applied: Origin}, present(), named, {Lease: held.Release(2), Mark: -1, Unmeasured: true}, {Lost: keys.NewSet(named.Desc.Span)}, {Books: &account.Books{Revision: 9, Closed: 1, Zone: "UTC", Strict: true}}} {
		check(f, s)
		f.Add(s.AppendProgress(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s := (State{}); s.DecodeProgress(data) == nil {
			check(t, s)
		}
	})
}

func FuzzDescriptor(f *testing.F) {
	check := func(t testing.TB, want *ranges.Descriptor) {
		got, err := DecodeDescriptor(EncodeDescriptor(want))
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" || err != nil {
			t.Fatalf("error %v (-encoded +decoded):\n%s", err, diff)
		}
		space, span, err := DecodeBounds(EncodeDescriptor(want))
		if space != want.Space || !cmp.Equal(span, want.Span, cmpopts.EquateEmpty()) || err != nil {
			t.Fatalf("the bounds of %+v are %v, %v, %v", want, space, span, err)
		}
	}
	check(f, present().Desc)
	f.Add(EncodeDescriptor(present().Desc))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = DecodeBounds(data) // It must not panic.
		if d, err := DecodeDescriptor(data); err == nil {
			check(t, d)
		}
	})
}
