package ledger

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// storedKeys reads a file of testdata/format-1, which has a quoted key and value on each line.
// The package of release 0.1 wrote those keys, for the first posts of nth.
func storedKeys(t *testing.T, name string) map[string]string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("testdata", "format-1", name+".txt"))
	check(t, err)
	values := map[string]string{}
	for line := range strings.Lines(string(text)) {
		var key, value string
		_, err := fmt.Sscanf(line, "%q %q", &key, &value)
		check(t, err)
		values[key] = value
	}
	return values
}

// format1Keys returns what release 0.1 would have stored for a merchant of any size.
func format1Keys(count, archived int64) map[string]string {
	k := shop.keys()
	values := map[string]string{k.of(headKey): fmt.Sprint(count * (count + 1) / 2), k.of(seqKey): fmt.Sprint(count)}
	for n := int64(1); n <= count; n++ {
		entries, ids := liveEntries, liveIDs
		if n <= archived {
			entries, ids, values[k.of(archivedKey)] = archiveEntries, archiveIDs, fmt.Sprint(n)
		}
		_, e := nth(n)
		values[k.entry(entries, n)] = fmt.Sprintf("%d %d %d %s%s", e.Balance, e.Amount, len(e.ID), e.ID, e.Data)
		values[k.id(ids, e.ID)] = fmt.Sprintf("%d %d %s", n, e.Balance, account.DigestOf(e.Amount, e.Data))
	}
	return values
}

func putKeys(t *testing.T, kv client.Requester, values map[string]string) {
	t.Helper()
	for chunk := range slices.Chunk(slices.Sorted(maps.Keys(values)), pageKeys) {
		var pairs []*client.Pair
		for _, key := range chunk {
			pairs = append(pairs, &client.Pair{Key: []byte(key), Value: []byte(values[key])})
		}
		_, err := kv.Do(t.Context(), client.Batch{Then: []client.Op{client.PutMany(pairs)}})
		check(t, err)
	}
}

func fillFormat1(t *testing.T, kv client.Requester, count int64) {
	t.Helper()
	putKeys(t, kv, format1Keys(count, 0))
}

// archiveWrites is how many writes the Archive of release 0.1 took to move three of five entries.
const archiveWrites = 9

func TestTheTestsMakeFormat1AsItWasStored(t *testing.T) {
	for writes, archived := range map[int]int64{0: 0, archiveWrites: 3} {
		if diff := cmp.Diff(storedKeys(t, fmt.Sprint("archive-write-", writes)), format1Keys(5, archived)); diff != "" {
			t.Errorf("with %d entries archived: %s", archived, diff)
		}
	}
}

// The old Archive was stopped after each of its writes in turn.
func TestALedgerOfFormat1OpensWhole(t *testing.T) {
	for writes := range archiveWrites + 1 {
		kv := newOneRange(t).kv
		putKeys(t, kv, storedKeys(t, fmt.Sprint("archive-write-", writes)))

		l := New(kv)
		if got, err := l.Reconcile(t.Context(), shop); err != nil || got != (Statement{Entries: 5, Balance: 15}) {
			t.Fatalf("before any write: %+v, %v", got, err)
		}
		wantEntriesAfter(t, l, 5, 5)
		p, _ := nth(6)
		_, err := l.Post(t.Context(), shop, p)
		check(t, err)
		wantEntriesAfter(t, New(kv), 5, 6)
		archiveAll(t, l)
		wantEntriesAfter(t, New(kv), 5, 6)
		wantLiveKeys(t, kv, 1)
	}
}

// A post of format 1 adds to the bare balance, and its Archive reads a number from the mark. One that is
// still on its way must fail, whether the merchant was upgraded or began in format 2.
func TestNoWriteOfFormat1AppliesToFormat2(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		kv := newOneRange(t).kv
		if upgraded {
			fillFormat1(t, kv, 3)
		}
		fill(t, New(kv), 4)
		for _, name := range []string{headKey, archivedKey} {
			_, err := kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Add(shop.keys().of(name), 1)}})
			wantError(t, err, client.ErrNotInteger)
		}
	}
}

// The manual of release 0.1 showed a batch that did not look in the archive.
func TestReconcileFindsAnIDThatFormat1UsedTwice(t *testing.T) {
	for _, name := range []string{"used-twice", "used-twice-archived"} {
		kv := newOneRange(t).kv
		putKeys(t, kv, storedKeys(t, name))
		if _, err := New(kv).Reconcile(t.Context(), shop); err == nil || !strings.Contains(err.Error(), "used twice: for entries 1 and 4") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// A post, an import and an archiver each find format 1, and all upgrade the merchant at once.
func TestCallersThatRaceToUpgradeLoseNothing(t *testing.T) {
	const posts = 20
	for writes := range archiveWrites + 1 {
		kv := newOneRange(t).kv
		putKeys(t, kv, storedKeys(t, fmt.Sprint("archive-write-", writes)))
		var callers errgroup.Group
		callers.Go(func() error { return postInOrder(t.Context(), New(kv), posts) })
		callers.Go(func() error {
			_, err := New(kv).PostAll(t.Context(), shop, firstPosts(posts))
			return err
		})
		callers.Go(func() error {
			_, err := hasty(kv).Archive(t.Context(), shop, 1)
			return err
		})
		check(t, callers.Wait())
		wantEntriesAfter(t, New(kv), 5, posts)
		wantStatement(t, New(kv), Statement{Entries: posts, Balance: posts * (posts + 1) / 2})
	}
}
