package sim

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

func TestFirstMarkIsNotFromADeposedLeader(t *testing.T) {
	t.Parallel()
	if err := firstMarkAfter(t, "cut H <-> others", "put east/{00} 7"); err != nil {
		t.Error(err)
	}
}

// A machine that was frozen with both of its clocks believes for a moment that its lease still runs.
func TestFirstMarkIsNotFromAThawedLeader(t *testing.T) {
	t.Parallel()
	if err := firstMarkAfter(t, "cut H <-> others", "freeze-machine H", "put east/{00} 7", "lift"); err != nil {
		t.Error(err)
	}
}

// Its neighbour was frozen with it, so that the nearest clock agrees with its own.
func TestFirstMarkIsNotFromAThawedRegion(t *testing.T) {
	t.Parallel()
	if err := firstMarkAfter(t, "cut east <-> others", "freeze-machine east", "put east/{00} 7", "lift"); err != nil {
		t.Error(err)
	}
}

// firstMarkAfter runs commands that replace H, the holder of east/{00}, and write to that group.
// It then starts a feed at H, and returns an error if the first mark is from before the write.
func firstMarkAfter(t *testing.T, lines ...string) (err error) {
	t.Helper()
	s := &script{world: newWorld(1), names: make(map[string]*machine)}
	defer s.close()
	v := attempt(func() {
		// H stays idle until it has closed its latest timestamp, so it could give a mark by itself.
		for _, line := range append([]string{"cluster ranges=1", "name H holder east/{00}", "put east/{00} 6", "advance 10s"}, lines...) {
			s.run(line)
		}
		if got := fmt.Sprint(s.said); got != "[put: 6 put: 7]" {
			violated(0, "the writes were not acknowledged: %s", got)
		}
		g := groupNamed("east/{00}")
		successor, _ := s.leases.latest[g].holder.store.Replicas.Published().Find(g.space(), groupNames[g], false)
		written := int64(successor.Replica.Progress().LastWrite)

		c := s.followAt(g, s.one("H"))
		if !s.await(scriptWait, time.Millisecond, func() bool { return c.judge.Marks > 0 }) {
			violated(0, "the feed has had no mark")
		}
		if mark := c.judge.Last().Time; mark < written {
			err = fmt.Errorf("the first mark is at %d, before a write at %d that had been acknowledged", mark, written)
		}
	})
	if v != nil {
		t.Fatalf("%s\n%s", s.tell(v.about), v.what)
	}
	return err
}

// followAt starts a feed of one group, with a route that names m as its holder.
func (s *script) followAt(g group, m *machine) *consumer {
	span := keys.GroupSpan(groupNames[g])
	tracker, err := feed.NewTracker(clusterID, &api.FeedRequest{Start: span.Start, End: span.End})
	must(err)
	route := routes.Route{Start: span.Start, Generation: s.operator.rangeOf(g).Generation}
	route.Hint.Holder = m.node
	for _, member := range s.operator.rangeOf(g).Replicas {
		route.Voters = route.Voters.With(member.Node)
	}
	tracker.Learn(routes.Page{Routes: []routes.Route{route}, End: span.End})
	c := s.newConsumer()
	c.tracker = tracker
	c.step()
	return c
}
