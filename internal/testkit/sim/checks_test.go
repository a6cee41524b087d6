package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

func TestHistoryIsJudged(t *testing.T) {
	const g group = 3
	write := func(id int, value int64, began, ended time.Duration, count int64, refusals ...*api.Error) *operation {
		return &operation{id: id, group: g, verb: put, argument: value, began: began, ended: ended, saw: contents{count, value}, refusals: append(refusals, nil)}
	}
	read := func(value int64, began, ended time.Duration) *operation {
		return &operation{id: 1, group: g, verb: get, began: began, ended: ended, saw: contents{unknown, value}}
	}
	left := func(value int64, entries ...string) (kvs []*api.KeyValue) {
		for i, entry := range entries {
			kvs = append(kvs, &api.KeyValue{Key: g.key(fmt.Sprint(entryKey, i+1)), Value: []byte(entry)})
		}
		return append(kvs, &api.KeyValue{Key: g.key(countKey), Value: decimal(int64(len(entries)))}, &api.KeyValue{Key: g.key(valueKey), Value: decimal(value)})
	}
	refusal := &api.Error{Message: "no holder"}

	for _, c := range []struct {
		name    string
		history []*operation
		final   []*api.KeyValue
		want    string
	}{
		{"an old value during a write", []*operation{write(0, 7, 1, 4, 1), read(0, 2, 3)}, left(7, "0 0"), ""},
		{"an old value after it", []*operation{write(0, 7, 1, 2, 1), read(0, 3, 4)}, left(7, "0 0"), "Illegal"},
		{"an unanswered write that happened", []*operation{write(0, 7, 1, 0, 0), read(7, 2, 3)}, left(7, "0 0"), ""},
		{"one that did not", []*operation{write(0, 7, 1, 0, 0), read(0, 2, 3)}, left(0), ""},
		{"one that was read, and then undone", []*operation{write(0, 7, 1, 0, 0), read(7, 2, 3)}, left(0), "Illegal"},
		{"a lost write", []*operation{write(0, 7, 1, 2, 1)}, left(0), "is lost"},
		{"a write applied twice", []*operation{write(0, 7, 1, 2, 1, nil)}, left(7, "0 0", "0 1"), "twice"},
		{"a retry after a refusal", []*operation{write(0, 7, 1, 2, 1, refusal)}, left(7, "0 1"), ""},
		{"a refused attempt that applied", []*operation{write(0, 7, 1, 2, 1, refusal)}, left(7, "0 0"), "refused"},
		{"a wrong final value", []*operation{write(0, 7, 1, 2, 1)}, left(8, "0 0"), "Illegal"},
	} {
		err := checkGroup(g, c.history, c.final)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

func TestLeaseNeverFalls(t *testing.T) {
	earlier := lease.Lease{Sequence: 2, Period: lease.Period{Expires: 100}}
	for _, c := range []struct {
		name  string
		later lease.Lease
		want  bool
	}{
		{"extended", lease.Lease{Sequence: 2, Period: lease.Period{Expires: 101}}, true},
		{"shortened", lease.Lease{Sequence: 2, Period: lease.Period{Expires: 99}}, false},
		{"taken by a node whose clock is behind", lease.Lease{Sequence: 3, Period: lease.Period{Expires: 99}}, true},
		{"an earlier sequence", lease.Lease{Sequence: 1, Period: lease.Period{Expires: 101}}, false},
	} {
		if got := follows(earlier, c.later); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

// Each of these goes beyond what the store promises to survive.
func TestWatchesNotice(t *testing.T) {
	for _, c := range []struct {
		name string
		do   func(*script)
		want string
	}{
		{"both of a holder's clocks fail", func(s *script) {
			s.run("repeat 1: freeze H; advance 10s; skew H -10s")
		}, "under lease 1, after"},
		{"a holder's clocks both fail while another still serves", func(s *script) {
			s.run("repeat 1: freeze H; advance 10s")
			// As if the sequences gave nothing away.
			s.leases.latest = [allGroups]tenure{}
			s.run("skew H -10s")
		}, "both serve"},
		{"a majority is lost", func(s *script) {
			s.run("repeat 1: kill east,north; watch; advance 4s")
		}, "no lease for 3s"},
		{"a replica's data changes behind its back", func(s *script) {
			writer := s.one("H").process.engine.NewWriter()
			writer.Put(api.Space_SPACE_USER, group(0).key(valueKey), []byte("9"), 1)
			must(writer.Commit())
			s.run("repeat 1: put east/{01} 7; advance 10s")
			for _, p := range s.running() {
				s.replicas.audit(p)
			}
		}, "different data"},
	} {
		s := &script{world: newWorld(1), names: make(map[string]*machine)}
		v := attempt(func() {
			s.run("repeat 1: cluster; name H holder east/{00}")
			c.do(s)
		})
		s.close()
		if v == nil || !strings.Contains(v.what, c.want) {
			t.Errorf("%s: got %v, want %q", c.name, v, c.want)
		}
	}
}
