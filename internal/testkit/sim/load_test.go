package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// probeEvery keeps several writes in flight to a group, so that its followers' logs differ at any moment.
const probeEvery = 3 * time.Millisecond

func (s *script) crowd(args []string) {
	for _, m := range s.some(args[0]) {
		m.crowded = true
	}
}

// hammer leaves its reads out of the history, which they would swamp.
func (s *script) hammer(args []string) {
	for range duration(args[2]) / health.Tick {
		for name := range strings.SplitSeq(args[0], ",") {
			read := operation{group: groupNamed(name), verb: get}
			if p := s.leases.holder(read.group); p != nil {
				p.do(func() {
					for range number(args[1]) / int(time.Second/health.Tick) {
						p.store.Server.Submit(read.request(0), func(*api.Response) {})
					}
				})
			}
		}
		s.advance(health.Tick)
	}
}

func (s *script) holders(args []string) {
	var names []string
	for name := range strings.SplitSeq(args[0], ",") {
		if p := s.leases.holder(groupNamed(name)); p != nil {
			names = append(names, s.nameOf(p.machine))
		}
	}
	slices.Sort(names)
	s.say("they are served by %v", names)
}

// prober is a client that keeps one group busy. Like the Go client, it leaves a holder that has
// been dead for the shortest timeout, and goes through another replica.
type prober struct {
	*clients
	group  group
	region int
	calls  []*call
	// heardAt is when the last node to serve the group was last up, and left counts the calls that have left it since.
	heardAt time.Duration
	left    int
}

func (p *prober) send() {
	c := p.newCall(p.group, [...]verb{get, add}[len(p.calls)%2], 1)
	// Every attempt repeats the first, as a real client's does.
	c.region, c.suspects, p.calls = p.region, []int{0}, append(p.calls, c)
	holder := p.caches[p.region][p.group]
	if c.try(holder); p.find(holder) != nil {
		p.heardAt = p.now
	}
	if p.now-p.heardAt < health.UsualTimeout {
		return
	}
	members := p.operator.rangeOf(p.group).Replicas
	live := members[slices.IndexFunc(members, func(member ranges.Replica) bool { return p.find(member.Node) != nil })]
	for ; p.left < len(p.calls); p.left++ {
		p.calls[p.left].retry(0, live.Node)
	}
}

func (s *script) probe(args []string) {
	p := &prober{clients: &s.clients, group: groupNamed(args[0]), region: regionNamed(args[1])}
	s.prober, p.caches[p.region][p.group] = p, s.leases.holder(p.group).node
	s.every(probeEvery, func() {
		if s.prober == p {
			p.send()
		}
	})
	// The longer promises to an idle holder run out meanwhile.
	s.advance(2*time.Second + s.between(0, health.Tick))
}

func (s *script) probed(args []string) {
	calls, limit, worst := s.prober.calls, duration(setting(args, "within", "")), time.Duration(0)
	s.prober = nil
	s.advance(limit + probeEvery)
	for _, c := range calls {
		c.op.refusals[0] = nil // A later attempt may have stored what the first would have.
		worst = max(worst, cmp.Or(c.op.ended, s.now)-c.op.began)
	}
	if worst > limit {
		s.say("a probe waited %v", worst)
	} else {
		s.say("every probe is answered in time")
	}
}
