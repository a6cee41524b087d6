package ledger

import (
	"errors"
	"testing"
	"time"
)

func TestEveryCopyOfAPostMeetsTheSameSizeLimit(t *testing.T) {
	l, m := New(newOneRange(t).kv), shop
	var accepted, refused int
	for spare := 50; spare < 80; spare++ {
		m.Number++
		p := Posting{ID: "large", Amount: 1, Data: make([]byte, 1<<20-spare), Time: time.UnixMilli(1)}
		_, first := l.Post(t.Context(), m, p)
		p.Time = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
		switch _, second := l.Post(t.Context(), m, p); {
		case first == nil && second == nil:
			accepted++
		case errors.Is(first, ErrInvalid) && errors.Is(second, ErrInvalid):
			refused++
		default:
			t.Fatalf("with %d bytes to spare, one copy got %v, and the other %v", spare, first, second)
		}
	}
	if accepted == 0 || refused == 0 {
		t.Errorf("%d posts were accepted and %d refused, so the limit was not crossed", accepted, refused)
	}
}
