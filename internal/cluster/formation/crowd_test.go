package formation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// crowd starts nodes that all name the first three.
func (w *world) crowd(count int) (nodes []*process) {
	for i := range count {
		nodes = append(nodes, w.start(fmt.Sprint("n", i), "n0", "n1", "n2"))
	}
	return nodes
}

// hellosAt returns how many hellos a second arrive at addr over the next ten seconds.
func (w *world) hellosAt(addr string) int64 {
	before := w.nodes[addr].hellos.Load()
	time.Sleep(10 * time.Second)
	return (w.nodes[addr].hellos.Load() - before) / 10
}

func TestAThousandNodesFormThroughOneThatAllName(t *testing.T) {
	inWorld(t, func(w *world) {
		w.delay.Store(int64(75 * time.Millisecond))
		nodes := w.crowd(1000)
		time.Sleep(15 * time.Second)
		rate, began := w.hellosAt("n0"), time.Now()
		cluster, _, err := w.init(nodes[0], 0)
		took := time.Since(began)
		t.Logf("n0 got %d hellos a second, and init took %v", rate, took)
		if err != nil || rate > 300 || took > 10*time.Second {
			t.Fatal(err)
		}
		w.expectFounders(cluster, nodes)
	})
}

func TestALateNodeIsNotCalledTheMoreForIt(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.crowd(100)
		time.Sleep(5 * time.Second)
		prompt := w.hellosAt("n0")
		nodes[0].late.Store(true)
		if late := w.hellosAt("n0"); late > prompt {
			t.Errorf("it got %d hellos a second while it answered in time, and then %d", prompt, late)
		}
	})
}

// slowLayout ends on one of a few moments, so that calls which have found different nodes make their offers together.
func slowLayout(string, []*peerpb.Candidate) ([]byte, error) {
	time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5 * time.Second)))
	return nil, nil
}

// Any nodes may name any others. They start at different moments, so the calls find different nodes.
func TestRacingInitsNeverBlockEachOther(t *testing.T) {
	for seed := range uint64(300) {
		inWorld(t, func(w *world) {
			random := rand.New(rand.NewPCG(seed, 0))
			w.delay.Store(int64(random.IntN(200)) * int64(time.Millisecond))
			var inits sync.WaitGroup
			for i := range 8 {
				var join []string
				for range random.IntN(3) {
					join = append(join, fmt.Sprint(random.IntN(min(i+2, 8))))
				}
				p := w.start(fmt.Sprint(i), join...)
				inits.Go(func() {
					if _, _, err := p.Init(w.t.Context(), 0, slowLayout); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
				time.Sleep(time.Duration(random.IntN(2)*random.IntN(900)) * time.Millisecond)
			}
			inits.Wait()
		})
	}
}

func TestInitFinishesAPlanThatOtherJoinsOrdered(t *testing.T) {
	inWorld(t, func(w *world) {
		w.promises = 1
		if _, _, err := w.init(w.three()[0], 0); err == nil {
			t.Fatal("init outlived a failed disk")
		}
		w.promises = 2
		nodes := []*process{w.start("a", "b"), w.start("b"), w.start("c", "b")}
		cluster, _, err := w.init(nodes[1], 0)
		if err != nil {
			t.Fatal(err)
		}
		w.expectFounders(cluster, nodes)
	})
}

func TestPlansThatBlockEachOtherEndInit(t *testing.T) {
	inWorld(t, func(w *world) {
		both := []*peerpb.Candidate{{Addr: "a", Directory: "a"}, {Addr: "b", Directory: "b"}}
		for _, c := range both {
			w.disks[c.Addr] = &Config{Self: c, Promised: &peerpb.Plan{Cluster: c.Addr, Nodes: both, InTurn: []string{c.Directory}}}
		}
		w.start("a")
		if _, _, err := w.init(w.start("b", "a"), 0); err == nil || !strings.Contains(err.Error(), "empty every node's directory") {
			t.Errorf("got %v", err)
		}
	})
}
