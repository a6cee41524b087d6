package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// Hiccup sets a fault on one node after another, for 500, 400, 300 and 200 ms in turn,
// until length has passed. It heals every other fault too, and returns the nodes in order.
func Hiccup(ctx context.Context, l *lab.Lab, kind lab.Kind, length time.Duration, random *rand.Rand) (victims []lab.NodeID, err error) {
	const longest, step, gap = 500 * time.Millisecond, 100 * time.Millisecond, time.Second
	c, err := l.Cluster()
	if err != nil {
		return victims, err
	}
	for n, began := 0, time.Now(); time.Since(began) < length; n++ {
		victim := c.Nodes[random.IntN(len(c.Nodes))].ID
		victims = append(victims, victim)
		// Setting the fault takes time, as does ending it, and one of the two is part of it.
		end := time.Now().Add(longest - time.Duration(n%4)*step)
		if err := l.Inject(ctx, lab.Fault{Kind: kind, Nodes: []lab.NodeID{victim}}); err != nil {
			return victims, err
		}
		if err := errors.Join(sleep(ctx, time.Until(end)), l.Heal(ctx), sleep(ctx, gap)); err != nil {
			return victims, err
		}
	}
	return victims, nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
