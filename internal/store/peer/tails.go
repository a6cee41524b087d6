package peer

import "tallybrook.example/leasekeeper/internal/rules/health"

// Slow reports whether the node is clearly slower than its peers.
func (me *Self) Slow() bool { return me.Slowness.Promptness().Slow }

// compareTails runs on each tick.
func (s *Set) compareTails() {
	var field health.Field
	region := s.Hooks.Replicas.Region()
	for _, l := range s.Links {
		tail := l.Promptness().Recent
		if s.Self.Slow() {
			tail = l.Promptness().Tail // A peer's one bad second is no cure.
		}
		switch {
		case l.Shared == 0 || l.Condition() == health.Silent:
		case l.region == region:
			field.Home = append(field.Home, tail)
		default:
			if len(field.Abroad) == 0 || l.Distance() < field.Detour {
				field.Detour = l.Distance()
			}
			field.Abroad = append(field.Abroad, tail)
		}
	}
	me := &s.Self
	was, explained := me.Slow(), s.Planner.Saturated() && !me.Disk.Slow()
	switch me.Slowness.Judge(me.Probe.Tail(), field, me.Leases > 0, explained, s.loop.Now.Mono); {
	case me.Slow() == was:
	case was:
		s.loop.Logger.Info("this node is as quick as its peers again")
	default:
		s.loop.Logger.Warn("this node is slower than its peers: giving its leases away", "tail", me.Probe.Tail(), "leases", me.Leases)
		s.Hooks.Replicas.PokeHolders()
	}
}
