package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestARegionStaysEvenAsNodesComeAndGo(t *testing.T) {
	if err := churn(newModel(t, 2400, 12, 12, 12)); err != nil {
		t.Error(err)
	}
}

func TestALargeRegionWithFewReplicasStaysEven(t *testing.T) {
	known.Failure(t, "uneven-with-few-replicas", churn(newModel(t, 1200, 30, 30, 30)))
}

// churn has each region lose a node and gain two, four times, and reports the worst gap if it is over 4%.
func churn(m *model) error {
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
	if worst.spread > worst.fullest/25 {
		return fmt.Errorf("one node has %d replicas and another of its region %d, which is over 4%% fewer", worst.fullest, worst.fullest-worst.spread)
	}
	return nil
}
