package lifecycle

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	// A new leader calls every snapshot urgent, until its other followers have answered. They have by lastingPlea.
	lastingPlea = 2 * peer.FollowerCheck
	// After stalePlea with no offer, the next is from another change of leader. It allows for a long queue at the sender.
	stalePlea = 30 * time.Second
)

// pleas has the ranges whose latest snapshots came as urgent while the disk was full.
type pleas map[ranges.ID]plea

type plea struct{ first, last clock.Mono }

// lasts notes an offer, and reports whether the range has needed a snapshot for longer than an election explains.
func (p *pleas) lasts(id ranges.ID, urgent bool, now clock.Mono) bool {
	run, known := (*p)[id]
	if !known || now.Sub(run.last) > stalePlea {
		run.first = now
	}
	if !urgent || now.Sub(run.first) >= lastingPlea {
		delete(*p, id)
		return urgent
	}
	if *p == nil {
		*p = pleas{}
	}
	(*p)[id] = plea{run.first, now}
	return false
}
