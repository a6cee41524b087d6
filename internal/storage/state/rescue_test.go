package state

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// rescued returns a new node with all that can be read of c after a restart.
func (c copyOf) rescued(parts ...*api.KeyValue) copyOf {
	c.t.Helper()
	must(c.t, c.Flush())
	snap := c.crashed().Snapshot(*c.st, 7)
	defer snap.Close()
	n := newNode(c.t)
	in := n.Assemble(*c.st, 7)
	defer in.Discard()
	leftOut, err := in.Rescue(snap, []keys.Span{c.st.Desc.Span}, Spares{Parts: parts}, now, func() error { return nil })
	must(c.t, err)
	in.MarkLost(leftOut)
	must(c.t, in.Install())
	return copyOf{n, &in.State}
}

func TestRescueDropsOnlyTheKeysThatAreLost(t *testing.T) {
	whole := func(c copyOf) copyOf {
		must(t, c.NoteLost(0, c.st.Desc.Span))
		return c
	}
	for name, c := range map[string]struct {
		harm    func(copyOf) copyOf
		dropped func(key string) bool
	}{
		"a lost key":                    {func(c copyOf) copyOf { return c.lose("k3") }, is("k3")},
		"a bad value":                   {func(c copyOf) copyOf { return c.rot("k3") }, is("k3")},
		"lost request IDs":              {func(c copyOf) copyOf { return c.loseIDs("k3") }, is("")},
		"a lost key, and then its IDs":  {func(c copyOf) copyOf { return c.lose("k3").loseIDs("k3") }, is("k3")},
		"lost IDs, and then their key":  {func(c copyOf) copyOf { return c.loseIDs("k3").lose("k3") }, is("k3")},
		"every key":                     {whole, func(string) bool { return true }},
		"every key, and then one again": {func(c copyOf) copyOf { return whole(c).lose("k3") }, func(string) bool { return true }},
	} {
		t.Run(name, func(t *testing.T) {
			source := newCopy(t, small)
			want := source.dump(dataPrefix)
			maps.DeleteFunc(want, func(key, _ string) bool { return c.dropped(key[dataPrefixLen:]) })
			all := source.dump(dataPrefix)
			rescued := c.harm(source).rescued()
			if got := rescued.dump(dataPrefix); !maps.Equal(got, want) {
				t.Errorf("it has %d keys, want %d", len(got), len(want))
			}
			for stored := range all {
				key := stored[dataPrefixLen:]
				if _, lost := rescued.st.Lost.Find([]byte(key)); lost != c.dropped(key) {
					t.Errorf("%s is marked as lost: %v", key, lost)
				}
			}
		})
	}
}

// A key between two spans may have been deleted since a backup, which must then not bring it back.
func TestAnyNumberOfLostSpansStayApart(t *testing.T) {
	for count, padding := range map[int]int{5000: 0, 1100: 4000} {
		var spans []keys.Span
		for i := range count {
			spans = append(spans, keys.GroupSpan([]byte(strings.Repeat("x", padding)+merchant(i))))
		}
		c := newCopy(t, small)
		in := c.Assemble(*c.st, 7)
		if in.MarkLost(spans); !in.State.Lost.Equal(keys.NewSet(spans...)) {
			t.Fatalf("%d spans became %d", count, len(in.State.Lost.Spans()))
		}
		if sent, err := newNode(t).Receive(bytes.NewReader(c.snapshot(&in.State))); err != nil || !sent.State.Lost.Equal(in.State.Lost) {
			t.Errorf("a snapshot does not carry %d spans: %v", count, err)
		}
	}
}

func is(key string) func(string) bool { return func(other string) bool { return other == key } }

func TestRetryAfterARescueAppliesOnce(t *testing.T) {
	for name, harm := range map[string]func(copyOf) copyOf{
		"its ID is lost": func(c copyOf) copyOf { return c.loseIDs("d") },
		"every ID is lost": func(c copyOf) copyOf {
			must(t, c.db.DeleteRange([]byte{idPrefix}, []byte{idPrefix + 1}, pebble.NoSync))
			c.commits.Add(1)
			must(t, c.node.lose(1, []extent{prefixExtent(idPrefix)}))
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, req := newCopy(t, small), request(id(now, 100), add("d", 5))
			c.write(c.st, req)
			c = harm(c).rescued()
			refusal := c.write(c.st, req).Error
			if refusal.GetCode() != api.Code_CODE_ID_TOO_OLD || c.value(c.st, "d") != "5" {
				t.Fatalf("the retry got %v, and left %q", refusal, c.value(c.st, "d"))
			}
			fresh := request(id(now, 101), add("d", 1))
			fresh.Id.UnixMilli = refusal.IdUnixMilli
			if resp := c.write(c.st, fresh); resp.Error != nil || fresh.Id.UnixMilli > now.Add(batch.IDLifetime+time.Second).UnixMilli() {
				t.Errorf("a new write, with the time %s, got %v", formatMilli(fresh.Id.UnixMilli), resp)
			}
		})
	}
}

// A recovery would otherwise pass this copy over for an older one, and lose its later writes.
func TestLostIDsMakeNoKeyUnreadable(t *testing.T) {
	c := newCopy(t, small).loseIDs("k3").lose("k5")
	unreadable, lostIDs := c.crashed().LossesIn(0, c.st.Desc.Span)
	if len(unreadable) != 1 || string(unreadable[0].Start) != "k5" || !lostIDs {
		t.Errorf("got %v, %t", unreadable, lostIDs)
	}
	if unreadable, lostIDs = c.LossesIn(0, keys.Span{Start: []byte("k6")}); len(unreadable) > 0 || lostIDs {
		t.Errorf("the keys after the damage have %v, %t", unreadable, lostIDs)
	}
}

func TestARescueTakesLostPartsFromAnotherCopy(t *testing.T) {
	damaged := func(groups ...string) copyOf {
		c := newCopy(t, small)
		for _, group := range []string{"c}", "d}", "e}", "f}"} {
			c.leavePart(group)
		}
		for _, group := range groups {
			c.loseIDs(group)
		}
		return c
	}
	parts := func(c copyOf) (found []*api.KeyValue) {
		snap := c.Snapshot(*c.st, 7)
		defer snap.Close()
		found, err := snap.SoundParts()
		must(t, err)
		return found
	}
	same := func(a, b *api.KeyValue) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	all, spares := parts(damaged()), parts(damaged("d}", "f}"))
	if len(all) != 4 || len(spares) != 2 || len(parts(damaged("c}", "e}").rescued())) != 2 {
		t.Fatalf("a sound copy has %d parts, and a damaged one %d", len(all), len(spares))
	}
	if got := parts(damaged("c}", "e}").rescued(spares...)); !slices.EqualFunc(got, all, same) {
		t.Errorf("the rescued copy has %v", got)
	}
	if got := parts(damaged("c}", "d}").rescued(spares...)); !slices.EqualFunc(got, slices.Delete(all, 1, 2), same) {
		t.Errorf("with one part lost in both copies, the rescued one has %v", got)
	}
}
