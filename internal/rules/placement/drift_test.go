package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestARegionStaysEvenAsNodesComeAndGo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	m := newModel(t, 2400, 12, 12, 12)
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
		t.Errorf("one node has %d replicas and another of its region %d, which is over 4%% fewer", worst.fullest, worst.fullest-worst.spread)
	}
}
