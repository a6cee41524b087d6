package formation

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// world is nodes that call each other in memory, on virtual time.
type world struct {
	t  *testing.T
	mu sync.Mutex
	// nodes are those that run. Disks outlive them.
	nodes    map[string]*process
	disks    map[string]*Config
	promises int // how many more the disks will save
	// noMajority makes every Join fail.
	noMajority atomic.Bool
	// joinsHang makes every Join last until its caller gives up.
	joinsHang atomic.Bool
	// beginsLost makes every Begin fail.
	beginsLost atomic.Bool
	// balanced are the nodes behind the address "balancer".
	balanced []string
	// delay is a time.Duration that is added to every call.
	delay atomic.Int64
}

type process struct {
	*Node
	stop    func()
	outcome chan Outcome
	hellos  atomic.Int64
	// late makes every hello last until its caller gives up.
	late atomic.Bool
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
	cfg.Join, cfg.Clock = join, bubbleClock{}
	cfg.Held = func(error) {}
	cfg.Afresh = func(addr string) grpc.ClientConnInterface { return link{w: w, addr: addr} }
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
	p := &process{Node: New(cfg), stop: stop, outcome: make(chan Outcome, 1)}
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
	time.Sleep(time.Duration(rand.Text()[0]%8)*time.Millisecond + time.Duration(l.w.delay.Load()))
	l.w.mu.Lock()
	p := l.w.nodes[l.addr]
	if len(l.w.balanced) > 0 && l.addr == "balancer" {
		p = l.w.nodes[l.w.balanced[mathrand.N(len(l.w.balanced))]]
	}
	l.w.mu.Unlock()
	if p == nil {
		return errors.New("connection refused")
	}
	var resp proto.Message
	switch req := req.(type) {
	case *peerpb.HelloRequest:
		if p.hellos.Add(1); p.late.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		resp, err = p.Hello(ctx, req)
	case *peerpb.OfferRequest:
		resp, err = p.Offer(ctx, req)
	case *peerpb.BeginRequest:
		if l.w.beginsLost.Load() {
			return context.DeadlineExceeded
		}
		resp, err = p.Begin(ctx, req)
	case *peerpb.JoinRequest:
		if l.w.joinsHang.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		if resp = (&peerpb.JoinResponse{Node: 99}); l.w.noMajority.Load() {
			err = errors.New("no majority")
		}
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

func TestAClusterBeginsEvenIfEveryAnnouncementIsLost(t *testing.T) {
	for through := range 3 {
		inWorld(t, func(w *world) {
			nodes := w.three()
			w.beginsLost.Store(true)
			cluster, _, err := w.init(nodes[through], len(nodes))
			if begun, _ := nodes[through].state(); err != nil || begun != cluster {
				w.t.Fatalf("init made %q, and its node is in %q: %v", cluster, begun, err)
			}
			w.expectFounders(cluster, nodes)
		})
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
						wiped.Called(first, "b")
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

func TestInitThroughABalancerMakesOneClusterOrNone(t *testing.T) {
	for _, join := range [][]string{{"balancer"}, {"balancer", "a"}} {
		inWorld(t, func(w *world) {
			w.balanced = strings.Split("abcdefghij", "")
			var nodes []*process
			for _, addr := range w.balanced {
				nodes = append(nodes, w.start(addr, join...))
			}
			clusters := map[string]bool{}
			for _, p := range nodes {
				if cluster, _, err := w.init(p, 0); err == nil {
					clusters[cluster] = true
				} else if !strings.Contains(err.Error(), "may lead to several nodes") {
					t.Error(err)
				}
			}
			if len(clusters) != len(join)-1 {
				t.Errorf("with --join %v there are %d clusters", join, len(clusters))
			}
		})
	}
}

func TestAnAdmissionDoesNotWaitForAJoin(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.three()
		cluster, _, _ := w.init(nodes[0], 0)
		w.expectFounders(cluster, nodes)
		w.joinsHang.Store(true)
		w.disks["c"] = &Config{Self: &peerpb.Candidate{Addr: "c", Directory: "successor"}, Cluster: cluster, Replaces: 3}
		waiting := w.start("c", "a")
		time.Sleep(time.Second)

		began := time.Now()
		if !waiting.Admit(&peerpb.JoinResponse{Node: 4}) || waiting.Admit(&peerpb.JoinResponse{Node: 5}) {
			t.Error("it must take the first ID, and no other")
		}
		if got := <-waiting.outcome; got.Joined.GetNode() != 4 || time.Since(began) > helloEvery {
			t.Errorf("it ended with %+v after %v", got, time.Since(began))
		}
	})
}

func TestNodesEmptiedInTurnForgetTheirCluster(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.three()
		first, _, _ := w.init(nodes[0], 0)
		w.expectFounders(first, nodes)
		w.noMajority.Store(true)
		for i, addr := range []string{"a", "b", "c"} {
			delete(w.disks, addr)
			nodes[i] = w.start(addr, "a", "b", "c")
			time.Sleep(5 * time.Second)
		}
		second, created, err := w.init(nodes[0], 0)
		if err != nil || !created {
			t.Fatalf("init gave %q, %t, %v", second, created, err)
		}
		w.expectFounders(second, nodes)
	})
}

func TestANodeJoinsOnlyTheClusterThatAllEvidencePointsTo(t *testing.T) {
	member := func(cluster, instance string) *peerpb.HelloResponse {
		return &peerpb.HelloResponse{Cluster: cluster, Instance: instance}
	}
	type members = []*peerpb.HelloResponse
	ours, theirs, oldPeer, down := member("ours", "1"), member("theirs", "2"), []caller{{"peer", "ours"}}, []string{"down"}
	for _, c := range []struct {
		name    string
		e       evidence
		refusal string
	}{
		{"one address", evidence{members: members{ours}}, ""},
		{"two clusters", evidence{members: members{theirs, ours}}, "in another cluster"},
		{"two clusters, and an old peer calls", evidence{members: members{theirs, ours}, callers: oldPeer}, ""},
		{"two clusters, and data of one", evidence{members: members{theirs, ours}, bound: "ours"}, ""},
		{"only another cluster, and an old peer calls", evidence{members: members{theirs}, callers: oldPeer}, "still calls it"},
		{"only another cluster, and data of ours", evidence{members: members{theirs}, bound: "ours"}, "has data of ours"},
		{"one answers, and the rest are down", evidence{members: members{theirs}, silent: down}, "has never heard of down"},
		{"one answers, and lists those that are down", evidence{members: members{{Cluster: "ours", Listed: true}}, silent: down}, ""},
		{"two answer, and the rest are down", evidence{members: members{ours, member("ours", "3")}, silent: down}, ""},
	} {
		got, err := c.e.eligible()
		if c.refusal == "" && (len(got) == 0 || got[0].Cluster != "ours") || c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%s: got %v, %v", c.name, got, err)
		}
	}
}

func TestAnAddressThatReachesAnotherNodeIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.disks["d"] = &Config{Self: &peerpb.Candidate{Addr: "b", Directory: "d"}}
		a, impostor := w.three()[0], w.start("d", "a")
		_, _, initErr := w.init(impostor, 0)
		for _, err := range []error{initErr, impostor.CheckOwnAddress(w.t.Context()), a.Screen(w.t.Context(), &peerpb.JoinRequest{Self: impostor.Candidate()}, "")} {
			if err == nil || !strings.Contains(err.Error(), "address b already belongs to") {
				t.Errorf("got %v", err)
			}
		}
	})
}
