package state

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func (n *node) fillCounted(st *replica.State, count int) {
	for i := range count {
		n.w.Put(api.Space_SPACE_USER, fmt.Appendf(nil, "k%05d", i), []byte(noise(100)), 1)
	}
	n.w.SaveProgress(st)
	must(n.t, n.w.Commit())
}

func (n *node) firstTen(st *replica.State, start string, wantRevision bool) *api.OpResult {
	req := request(nil, scan(&api.Scan{Start: []byte(start), End: []byte("l"), MaxKeys: 10, Count: true}))
	req.WantRevision = wantRevision
	resp, err := n.Read(req, st.Desc)
	must(n.t, err)
	return resp.Result.Results[0]
}

// A read that wants no revision is always counted afresh.
func TestARememberedCountIsWhatAScanWouldFind(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "k9")
	n.fillCounted(st, 2*minRemembered)
	expect := func(after string, want int64) {
		t.Helper()
		for _, start := range []string{"k", "k00001", "k", "k00001"} {
			got, fresh := n.firstTen(st, start, true), n.firstTen(st, start, false)
			if got.String() != fresh.String() || start == "k" && got.Number != want {
				t.Errorf("after %s, from %q: got %d keys and a count of %d, and afresh %d and %d", after, start, len(got.Kvs), got.Number, len(fresh.Kvs), fresh.Number)
			}
		}
	}
	expect("filling", 2*minRemembered)
	n.write(st, request(id(now, 1), put("k1", "")))
	expect("a write", 2*minRemembered+1)

	n.w.Clear(st.Desc.Space, st.Desc.Span)
	n.fillCounted(st, minRemembered+20)
	expect("a refill at the same revision", minRemembered+20)

	half := *st.Desc
	half.Span.End, half.Generation = fmt.Appendf(nil, "k%05d", minRemembered+10), half.Generation+1
	st.Desc = &half
	expect("a split", minRemembered+10)
}

func BenchmarkFirstTenOfMany(b *testing.B) {
	n := newNode(b)
	st := n.create(1, "", "")
	n.fillCounted(st, 20_000)
	must(b, n.Flush())
	for name, remembered := range map[string]bool{"counted": false, "remembered": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				n.firstTen(st, "k", remembered)
			}
		})
	}
}
