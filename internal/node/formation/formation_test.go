package formation

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/peerpb"
)

// world is nodes that call each other in memory, on virtual time.
type world struct {
	t  *testing.T
	mu sync.Mutex
	// nodes are those that run. Disks outlive them.
	nodes    map[string]*process
	disks    map[string]*Config
	promises int // how many more the disks will save
}

type process struct {
	*Node
	stop    func()
	outcome chan Outcome
}

type bubbleClock struct{}

func (bubbleClock) Now() clock.Time { return clock.Time{Mono: clock.Mono(time.Now().UnixNano())} }

func inWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, nodes: map[string]*process{}, disks: map[string]*Config{}, promises: 1 << 30}
		// Hellos in flight sleep, and virtual time stops with this function.
		defer time.Sleep(time.Second)
		defer func() {
			for _, p := range w.nodes {
				p.stop()
			}
		}()
		story(w)
	})
}

// start starts or restarts the node at addr.
func (w *world) start(addr string, join ...string) *process {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.nodes[addr] != nil {
		w.nodes[addr].stop()
	}
	if w.disks[addr] == nil {
		w.disks[addr] = &Config{Self: &peerpb.Candidate{Addr: addr, Directory: rand.Text()}}
	}
	disk := w.disks[addr]
	cfg := *disk
	cfg.Join, cfg.Clock, cfg.Logger = join, bubbleClock{}, slog.New(slog.DiscardHandler)
	cfg.Dial = func(addr string) (grpc.ClientConnInterface, error) { return link{w: w, addr: addr}, nil }
	cfg.Promise = func(plan *peerpb.Plan) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.promises--; w.promises < 0 {
			return errors.New("power failed")
		}
		disk.Promised = plan
		return nil
	}
	ctx, stop := context.WithCancel(w.t.Context())
	p := &process{New(cfg), stop, make(chan Outcome, 1)}
	w.nodes[addr] = p
	go func() {
		if outcome, err := p.Wait(ctx); err == nil {
			p.outcome <- outcome
		}
	}()
	return p
}

type link struct {
	grpc.ClientConnInterface
	w    *world
	addr string
}

func (l link) Invoke(ctx context.Context, _ string, req, reply any, _ ...grpc.CallOption) (err error) {
	time.Sleep(time.Duration(rand.Text()[0]%8) * time.Millisecond)
	l.w.mu.Lock()
	p := l.w.nodes[l.addr]
	l.w.mu.Unlock()
	if p == nil {
		return errors.New("connection refused")
	}
	var resp proto.Message
	switch req := req.(type) {
	case *peerpb.HelloRequest:
		resp, err = p.Hello(ctx, req)
	case *peerpb.OfferRequest:
		resp, err = p.Offer(ctx, req)
	case *peerpb.BeginRequest:
		resp, err = p.Begin(ctx, req)
	case *peerpb.JoinRequest:
		resp = &peerpb.JoinResponse{Node: 99}
	}
	if err == nil {
		proto.Merge(reply.(proto.Message), resp)
	}
	return err
}

func (w *world) init(p *process, expect int) (cluster string, created bool, err error) {
	return p.Init(w.t.Context(), expect, func(string, []*peerpb.Candidate) ([]byte, error) { return nil, nil })
}

// three starts nodes that all name a, which names nobody.
func (w *world) three() []*process {
	return []*process{w.start("a"), w.start("b", "a"), w.start("c", "a")}
}

func (w *world) expectFounders(cluster string, nodes []*process) {
	w.t.Helper()
	for _, p := range nodes {
		if got := <-p.outcome; got.Cluster != cluster || len(got.Plan.GetNodes()) != len(nodes) {
			w.t.Errorf("%s ended with %+v, want a plan of cluster %s with %d nodes", p.cfg.Self.Addr, got, cluster, len(nodes))
		}
	}
}

func TestInitAtEveryNodeAtOnceMakesOneCluster(t *testing.T) {
	for range 100 {
		inWorld(t, func(w *world) {
			nodes := w.three()
			made := make(chan string, len(nodes))
			var inits sync.WaitGroup
			for _, p := range nodes {
				inits.Go(func() {
					if cluster, created, err := w.init(p, 0); err != nil {
						t.Error(err)
					} else if created {
						made <- cluster
					}
				})
			}
			inits.Wait()
			if len(made) != 1 {
				t.Fatalf("%d clusters were created", len(made))
			}
			w.expectFounders(<-made, nodes)
		})
	}
}

func TestInitFinishesWhatACrashCutShort(t *testing.T) {
	for saved := range 3 {
		inWorld(t, func(w *world) {
			w.promises = saved
			if _, _, err := w.init(w.three()[0], 0); err == nil {
				t.Fatal("init outlived a failed disk")
			}
			w.promises = 3 - saved
			nodes := w.three()
			cluster, _, err := w.init(nodes[2], 0)
			if err != nil {
				t.Fatal(err)
			}
			w.expectFounders(cluster, nodes)
		})
	}
}

func TestInitWaitsForTheExpectedCount(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.three()
		late := make(chan *process, 1)
		time.AfterFunc(time.Minute, func() { late <- w.start("d", "c") })
		cluster, _, err := w.init(nodes[1], 4)
		if err != nil {
			t.Fatal(err)
		}
		w.expectFounders(cluster, append(nodes, <-late))
	})
}

func TestAWipedNodeNeverStartsASecondCluster(t *testing.T) {
	for _, c := range []struct {
		name    string
		join    []string
		called  bool
		refusal string
	}{
		{name: "it names a member", join: []string{"b"}},
		{name: "it names nobody, and a member calls", called: true},
		{name: "it names a node that is down", join: []string{"down"}, refusal: "down does not answer"},
		{name: "it names an empty node, and a member calls", join: []string{"empty"}, called: true, refusal: "is in a running cluster"},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				nodes := w.three()
				first, _, _ := w.init(nodes[0], 0)
				w.expectFounders(first, nodes)
				w.start("empty")
				delete(w.disks, "a")
				wiped := w.start("a", c.join...)
				go func() {
					for c.called && w.t.Context().Err() == nil {
						wiped.Called("b")
						select {
						case <-w.t.Context().Done():
						case <-time.After(helloEvery):
						}
					}
				}()
				cluster, created, err := w.init(wiped, 0)
				if c.refusal != "" {
					if err == nil || !strings.Contains(err.Error(), c.refusal) {
						t.Errorf("got %v, want a refusal that says %q", err, c.refusal)
					}
				} else if got := <-wiped.outcome; err != nil || created || cluster != first || got.Joined == nil {
					t.Errorf("init gave %q, %v, %v and the node %+v: want it to join %q", cluster, created, err, got, first)
				}
			})
		})
	}
}
