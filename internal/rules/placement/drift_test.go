package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestARegionStaysEvenAsNodesComeAndGo(t *testing.T) {
	if err := churn(newModel(t, 2400, 12, 12, 12)).overPercent(4); err != nil {
		t.Error(err)
	}
}

func TestALargeRegionWithFewReplicasStaysEven(t *testing.T) {
	worst := churn(newModel(t, 1200, 30, 30, 30))
	known.Failure(t, "uneven-with-few-replicas", worst.overPercent(4))
	if err := worst.overPercent(10); err != nil {
		t.Error(err)
	}
}

// churn has each region lose a node and gain two, four times, and returns the figures with the worst gap.
func churn(m *model) figures {
	random := rand.New(rand.NewPCG(1, 0))
	var worst figures
	for step := range 12 {
		region := regionNames[step%3]
		for i := random.IntN(len(m.nodes)); ; i = (i + 1) % len(m.nodes) {
			if m.nodes[i].Region == region {
				m.nodes = slices.Delete(m.nodes, i, i+1)
				break
			}
		}
		m.settle()
		m.join(region)
		m.join(region)
		m.settle()
		if f := m.measure(); f.spread*worst.fullest >= worst.spread*f.fullest {
			worst = f
		}
	}
	return worst
}

// overPercent reports a gap of more than that share of the fullest node's replicas.
func (f figures) overPercent(limit int) error {
	if f.spread > f.fullest*limit/100 {
		return fmt.Errorf("one node has %d replicas and another of its region %d, which is over %d%% fewer", f.fullest, f.fullest-f.spread, limit)
	}
	return nil
}
