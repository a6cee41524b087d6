package workload

import (
	"testing"
	"unsafe"
)

func TestHistory(t *testing.T) {
	const start, a, b = 500, 7<<countBits + 1, -9<<countBits + 1
	send := func(h *history) *request {
		r := new(request)
		h.begin(r)
		h.sent++
		return r
	}
	ack := func(h *history, r *request, amount, balance int64) error {
		defer h.end(r)
		return h.posted(r, amount, balance)
	}
	read := func(h *history, balance int64) error {
		var r request
		h.begin(&r)
		defer h.end(&r)
		return h.read(&r, balance)
	}
	for name, c := range map[string]struct {
		story     func(*history) []error
		lastWrong bool
	}{
		"a post in flight may be seen or not": {func(h *history) []error {
			p := send(h)
			return []error{read(h, start), read(h, start+a), ack(h, p, a, start+a)}
		}, false},
		"once seen, it stays": {func(h *history) []error {
			send(h)
			return []error{read(h, start+a), read(h, start)}
		}, true},
		"a read that began before the acknowledgement may miss it": {func(h *history) []error {
			var r request
			h.begin(&r)
			return []error{ack(h, send(h), a, start+a), ack(h, send(h), b, start+a+b), h.read(&r, start)}
		}, false},
		"one that began after may not": {func(h *history) []error {
			return []error{ack(h, send(h), a, start+a), read(h, start)}
		}, true},
		"nothing is seen before it is sent": {func(h *history) []error {
			return []error{read(h, start), read(h, start+a)}
		}, true},
		"receipts may come out of order": {func(h *history) []error {
			p, q := send(h), send(h)
			return []error{ack(h, q, b, start+a+b), ack(h, p, a, start+a), read(h, start+a+b)}
		}, false},
		"two posts cannot follow the same balance": {func(h *history) []error {
			p, q := send(h), send(h)
			return []error{ack(h, p, a, start+a), ack(h, q, a, start+a)}
		}, true},
		"a balance that was read must be the one acknowledged": {func(h *history) []error {
			p := send(h)
			return []error{read(h, start+b), ack(h, p, a, start+a)}
		}, true},
	} {
		errs := c.story(new(history))
		for i, err := range errs {
			if want := c.lastWrong && i == len(errs)-1; (err != nil) != want {
				t.Errorf("%s: step %d gave %v", name, i, err)
			}
		}
	}

	var h history
	for n := range int64(1000) {
		if err := ack(&h, send(&h), a, (n+1)*a); err != nil {
			t.Fatal(err)
		}
	}
	if len(h.recent) != 1 {
		t.Errorf("%d points are kept with no request open", len(h.recent))
	}
}

func TestARestingAccountFitsInPlaceInAMap(t *testing.T) {
	if size := unsafe.Sizeof(resting{}); size > 128 {
		t.Errorf("it has %d bytes", size)
	}
}
