package retention

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/ledger"
)

var shop = ledger.Merchant{Region: "east", Number: 42}

// fill posts count entries to m, and returns its statement.
func (w *world) fill(m ledger.Merchant, count, dataBytes int) []ledger.DatedEntry {
	w.t.Helper()
	posts := make([]ledger.Posting, count)
	for i := range posts {
		posts[i] = ledger.Posting{ID: "marker " + rand.Text(), Amount: int64(i + 1), Data: make([]byte, dataBytes)}
		rand.Read(posts[i].Data)
	}
	must(w.books.PostAll(w.t.Context(), m, posts))(w.t)
	return must(statementOf(w.t.Context(), w.books, m))(w.t)
}

// retireAll leaves each account only its newest entry.
func (w *world) retireAll() {
	w.t.Helper()
	w.keep("", time.Hour)
	w.advance(2 * time.Hour)
	w.pass()
}

func (w *world) objects() []string { return must(filepath.Glob(filepath.Join(w.cold, "*", "*")))(w.t) }

func (w *world) wantStatement(m ledger.Merchant, want []ledger.DatedEntry) {
	w.t.Helper()
	if got := must(statementOf(w.t.Context(), w.books, m))(w.t); !reflect.DeepEqual(got, want) {
		w.t.Fatalf("the statement of %v has changed: it has %d lines, and had %d", m, len(got), len(want))
	}
	must(w.books.Reconcile(w.t.Context(), m))(w.t)
}

func TestManySmallAccountsShareOneObjectThatShowsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	for n := range 300 {
		w.fill(ledger.Merchant{Region: "east", Number: uint32(n)}, 3, 0)
	}
	w.retireAll()
	status := must(w.books.Retention(t.Context()))(t).Nodes[0]
	if found := w.objects(); len(found) != 1 || status.Entries != 600 || status.Objects != 1 || !status.Passed.Equal(w.now()) {
		t.Fatalf("the objects are %v, and the status is %+v", found, status)
	}
	if content := must(os.ReadFile(w.objects()[0]))(t); bytes.Contains(content, []byte("marker")) {
		t.Error("the object shows an ID")
	}
	for found, err := range w.books.Survey(t.Context(), "east/", ledger.Merchant{}) {
		if check(t, err); found.Sound {
			t.Fatalf("a survey has vouched for %v without reading its entries", found.Merchant)
		}
	}
}

func TestALargeAccountLeavesInOnePassAndReadsBothWays(t *testing.T) {
	t.Parallel()
	for name, size := range map[string][2]int{"many entries": {25_000, 10}, "many blocks": {300, 130 << 10}, "the largest entries": {6, 1<<20 - 150}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			want := w.fill(shop, size[0], size[1])
			check(t, w.books.Wait(t.Context()))
			must(w.books.Archive(t.Context(), shop, int64(size[0]/2)))(t)
			list := must(w.books.List(t.Context(), shop, ledger.MaxList))(t)
			w.retireAll()
			if left := w.storedBytes("}/e/", "~e/", "}/left/retired"); left > size[1]+8000 {
				t.Errorf("%d bytes are left", left)
			}
			w.wantStatement(shop, want)
			if got := must(ledger.New(typed{w.kv}).List(t.Context(), shop, ledger.MaxList))(t); !reflect.DeepEqual(got, list) {
				t.Error("the list has changed")
			}
		})
	}
}

func TestAChangedOrMissingObjectIsNeverServed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	other := ledger.Merchant{Region: "east", Number: 43}
	want := w.fill(shop, 3, 20)
	w.retireAll()
	path := w.objects()[0]
	w.fill(other, 3, 20)
	w.retireAll()
	sound, another := must(os.ReadFile(path))(t), w.objects()[0]
	if another == path {
		another = w.objects()[1]
	}
	changes := [][]byte{nil, {}, sound[:len(sound)-1], append(must(os.ReadFile(another))(t), sound...)}
	for i := range sound {
		changes = append(changes, bytes.Clone(sound))
		changes[len(changes)-1][i] ^= 0x10
	}
	for i, content := range changes {
		if check(t, os.RemoveAll(path)); content != nil {
			check(t, os.WriteFile(path, content, 0o600))
		}
		ctx, l := t.Context(), ledger.New(typed{w.kv})
		lines, statement := statementOf(ctx, l, shop)
		_, list := l.List(ctx, shop, 3)
		_, lookup := l.Lookup(ctx, shop, want[0].ID)
		_, reconcile := l.Reconcile(ctx, shop)
		for _, err := range []error{statement, list, lookup, reconcile} {
			if len(lines) > 0 || !errors.Is(err, ledger.ErrColdUnavailable) || !strings.Contains(err.Error(), filepath.Base(path)) {
				t.Fatalf("change %d gives %d lines and %v", i, len(lines), err)
			}
		}
		if r := must(l.Post(ctx, shop, ledger.Posting{ID: want[0].ID, Amount: want[0].Amount, Data: want[0].Data}))(t); r.Seq != 1 || !r.Repeat {
			t.Fatalf("a repeat gets %+v", r)
		}
	}
	check(t, os.WriteFile(path, sound, 0o600))
	w.wantStatement(shop, want)
}

func TestNothingLeavesThroughABucketThatMisbehaves(t *testing.T) {
	t.Parallel()
	for _, fault := range []bucketFault{{down: true}, {dropsWrites: true}, {changesWrites: true}, {losesAnswers: true}, {hidesMarkers: true}} {
		w := newWorld(t, 1)
		w.fill(shop, 5, 100)
		w.keep("", time.Hour)
		w.advance(2 * time.Hour)
		w.nodes[0].fault.Store(&fault)
		w.nodes[0].Pass(t.Context())
		if status := must(w.books.Retention(t.Context()))(t).Nodes[0]; w.storedBytes("}/left/retired") > 0 || status.Obstacle == "" || !w.nodes[0].Blocked() || !status.Passed.IsZero() {
			t.Errorf("with %+v, the status is %+v", fault, status)
		}
		w.nodes[0].fault.Store(new(bucketFault))
		if w.pass(); w.nodes[0].entries.Load() != 4 || w.nodes[0].Blocked() {
			t.Errorf("after %+v, the next pass has not caught up", fault)
		}
	}
}

// restartInEast replaces the second node by one that knows no settings, and does not hold their key.
func (w *world) restartInEast() *node {
	w.nodes[1] = w.newNode(2)
	w.nodes[1].cfg.Held = func() []*ranges.Descriptor {
		return []*ranges.Descriptor{{Space: api.Space_SPACE_USER, Span: keys.Prefix([]byte("east/"))}}
	}
	return w.nodes[1]
}

func first(int) int { return 0 }

func TestOnlyTheHolderOfTheSettingsPollsThemAndTheOthersAreReminded(t *testing.T) {
	t.Parallel()
	w, ctx := newWorld(t, 2), t.Context()
	w.fill(shop, 5, 0)
	w.nodes[0].cfg.Ask = nil // With no policy, no node calls another.
	w.nodes[0].remind(ctx, first)
	w.nodes[0] = w.newNode(1)
	w.keep("", time.Hour)
	w.advance(2 * time.Hour)

	w.nodes[0] = w.newNode(1)
	w.nodes[0].cfg.Held = func() []*ranges.Descriptor {
		return []*ranges.Descriptor{{Space: api.Space_SPACE_USER, Span: keys.Prefix([]byte("_ledger/"))}}
	}
	other := w.restartInEast()
	if other.Pass(ctx); other.requests.Load() != 0 {
		t.Errorf("a node that knows no policy has sent %d requests", other.requests.Load())
	}
	w.pass()
	for range 3 {
		w.nodes[0].remind(ctx, first)
	}
	if other.requests.Load() != 1 {
		t.Errorf("three reminders have caused %d reads", other.requests.Load())
	}
	if other.Pass(ctx); other.entries.Load() != 4 {
		t.Errorf("once reminded, the node has retired %d entries", other.entries.Load())
	}
}

func TestANodeThatHasMissedAChangeRetiresNothingUnderTheOldPolicy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	other := w.restartInEast()
	w.fill(shop, 5, 0)
	w.keep("", time.Hour)
	w.nodes = w.nodes[:1]
	w.keep("", 10*day)
	w.advance(2 * time.Hour)
	if other.Pass(t.Context()); other.entries.Load() != 0 || len(w.objects()) != 0 || other.Blocked() {
		t.Errorf("it has retired %d entries to %v, and blocked is %v", other.entries.Load(), w.objects(), other.Blocked())
	}
}

func TestAnAccountThatIsErasedMeanwhileTakesNoneOfItsOldEntries(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.fill(shop, 5, 100)
	w.keep("", time.Hour)
	w.advance(2 * time.Hour)
	var want []ledger.DatedEntry
	w.nodes[0].fault.Store(&bucketFault{stall: func() {
		must(w.kv.DeleteRange(t.Context(), client.Prefix("east/")))(t)
		want = w.fill(shop, 5, 10)
	}})
	w.pass()
	w.wantStatement(shop, want)
}

func TestTheLongestPrefixHoldsAndNothingLeavesWithoutOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	accounts := []ledger.Merchant{{Region: "east", Number: 1}, {Region: "east", Number: 2}, {Region: "east", Number: 3}, {Region: "west", Number: 1}}
	for _, m := range accounts {
		w.fill(m, 2, 0)
	}
	w.keep("east/", day)
	w.keep(accounts[1].String(), 10*day)
	must(w.books.SetRetention(t.Context(), ledger.RetentionPolicy{Prefix: accounts[2].String()}))(t)
	for _, step := range []struct {
		after time.Duration
		want  string
	}{{day, "[0 0 0 0]"}, {2 * time.Hour, "[1 0 0 0]"}, {9 * day, "[1 1 0 0]"}, {1000 * day, "[1 1 0 0]"}} {
		w.advance(step.after)
		w.pass()
		var got []int
		for _, m := range accounts {
			got = append(got, min(1, w.storedBytes(m.String()+"/left/retired")))
		}
		if fmt.Sprint(got) != step.want {
			t.Errorf("on %v, these have retired entries: %v, want %s", w.now(), got, step.want)
		}
	}
}

func TestObjectsCanMoveAndOutliveThePolicies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.fill(shop, 3, 10)
	w.retireAll()
	first := w.cold
	w.cold = t.TempDir()
	want := w.fill(shop, 3, 10)
	w.retireAll()
	w.wantStatement(shop, want)

	check(t, os.CopyFS(w.cold, os.DirFS(first)))
	check(t, os.RemoveAll(first))
	must(w.kv.Delete(t.Context(), account.RetentionKey))(t)
	w.nodes[0] = w.newNode(1)
	if _, err := statementOf(t.Context(), w.books, shop); !errors.Is(err, ledger.ErrColdUnavailable) || !strings.Contains(err.Error(), "retention set") {
		t.Errorf("with no policy, a statement gets %v", err)
	}
	w.keep("west/", day)
	w.wantStatement(shop, want)
}

func TestABadPolicyIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	for name, p := range map[string]ledger.RetentionPolicy{
		"no place": {Hot: day}, "no age": {Cold: w.cold}, "a negative age": {Hot: -day, Cold: w.cold}, "part of a second": {Hot: time.Millisecond, Cold: w.cold},
		"a relative path": {Hot: day, Cold: "cold"}, "another scheme": {Hot: day, Cold: "gs://books"}, "a bad bucket": {Hot: day, Cold: "s3://a:b@c/../d"},
		"an account's name": {Prefix: "east/42", Hot: day, Cold: w.cold}, "part of an account": {Prefix: shop.String() + "/e/", Hot: day, Cold: w.cold},
		"a long prefix": {Prefix: strings.Repeat("x", 2000), Hot: day, Cold: w.cold},
	} {
		if _, err := w.books.SetRetention(t.Context(), p); !errors.Is(err, ledger.ErrInvalid) {
			t.Errorf("%s gets %v", name, err)
		}
	}
	w.nodes[2].fault.Store(&bucketFault{hidesMarkers: true})
	if _, err := w.books.SetRetention(t.Context(), ledger.RetentionPolicy{Hot: day, Cold: w.cold}); !errors.Is(err, ledger.ErrInvalid) || !strings.Contains(err.Error(), "node 3") {
		t.Errorf("a directory that a node does not share gets %v", err)
	}
	if r, left := must(w.books.Retention(t.Context()))(t), must(os.ReadDir(w.cold))(t); len(r.Policies)+len(left) > 0 {
		t.Errorf("they have left %+v and %v", r, left)
	}
}

func TestADamagedAccountKeepsItsEntriesAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	for n := range 4 {
		w.fill(ledger.Merchant{Region: "east", Number: uint32(n)}, 3, 0)
	}
	check(t, w.kv.Put(t.Context(), "east/{00000001}/balance", []byte("suspended")))
	must(w.kv.Delete(t.Context(), "east/{00000002}/e/000000000002"))(t)
	w.keep("", time.Hour)
	w.advance(2 * time.Hour)
	w.nodes[0].Pass(t.Context())
	if status := must(w.books.Retention(t.Context()))(t).Nodes[0]; status.Entries != 4 || !strings.Contains(status.Obstacle, "is damaged") {
		t.Errorf("the status is %+v", status)
	}
}
