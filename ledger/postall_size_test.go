package ledger

import (
	"sort"
	"strconv"
	"strings"
	"testing"
)

func TestPostAllRefusesAnEntryThatIsTooLargeBeforeItPostsAny(t *testing.T) {
	l, other := New(newOneRange(t).kv), Merchant{Region: "east", Number: 43}
	large := func(spare int) Posting { return Posting{ID: "large", Amount: 1, Data: make([]byte, 1<<20-spare)} }
	// The store's own limit, as a single post meets it.
	spare := sort.Search(256, func(spare int) bool {
		other.Number++
		_, err := l.Post(t.Context(), other, large(spare))
		return err == nil
	})
	_, err := l.PostAll(t.Context(), shop, []Posting{{ID: "small", Amount: 1}, large(spare - 1)})
	wantError(t, err, ErrInvalid)
	_, err = l.Lookup(t.Context(), shop, "small")
	wantError(t, err, ErrNotFound)
	_, err = l.PostAll(t.Context(), shop, []Posting{{ID: "small", Amount: 1}, large(spare)})
	check(t, err)
}

func TestPostAllInALongRegionPostsAllOrRefusesBeforeItPostsAny(t *testing.T) {
	const longestID = 81 // Its key has 4,096 bytes.
	l, m := New(newOneRange(t).kv), Merchant{Region: strings.Repeat("r", 4000)}
	posts := []Posting{{ID: "in a batch of its own", Amount: 1, Data: make([]byte, bytesPerBatch)}}
	for i := range postsPerBatch {
		posts = append(posts, Posting{ID: strconv.Itoa(i), Amount: 1})
	}
	_, err := l.PostAll(t.Context(), m, append(posts, Posting{ID: strings.Repeat("i", longestID+1)}))
	wantError(t, err, ErrInvalid)
	_, err = l.Lookup(t.Context(), m, posts[0].ID)
	wantError(t, err, ErrNotFound)
	_, err = l.PostAll(t.Context(), m, append(posts, Posting{ID: strings.Repeat("i", longestID)}))
	check(t, err)
}
