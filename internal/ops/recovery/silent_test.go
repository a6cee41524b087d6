package recovery

import (
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestAPausedProcessIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	// The kernel completes its connections, and nothing reads them.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	_, _, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error { return nil })
	opts.Addrs = append(opts.Addrs, paused.Addr().String())
	if plan, err := Look(t.Context(), opts); err != nil || !strings.Contains(fmt.Sprint(plan.Refusal()), "as a paused process does") {
		t.Errorf("while it is paused: got %+v, %v", plan, err)
	}
	paused.Close()
	if plan, err := Look(t.Context(), opts); err != nil || plan.Refusal() != nil {
		t.Errorf("once it has gone: got %+v, %v", plan, err)
	}
}

func TestAProcessThatAnswersWithAnErrorIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	_, _, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error { return status.Error(codes.Unimplemented, "unknown service") })
	if plan, err := Look(t.Context(), opts); err != nil || !strings.Contains(fmt.Sprint(plan.Refusal()), "has yet to list its copies (unknown service)") {
		t.Errorf("got %+v, %v", plan, err)
	}
}

func TestAProcessWithAnotherAuthoritysCertificateIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	other := httptest.NewUnstartedServer(nil)
	other.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	other.StartTLS()
	defer other.Close()
	addr := other.Listener.Addr().String()
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(credentials.NewClientTLSFromCert(x509.NewCertPool(), "")))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	opts := Options{Dial: func(string) (api.RecoveryClient, error) { return api.NewRecoveryClient(conn), nil }}
	if got := ask(t.Context(), opts, addr); !got.occupied {
		t.Errorf("got %+v", got)
	}
}

// turningAway hangs up on the callers that do not insist, as a node with no majority does.
type turningAway struct{ net.Listener }

func (l turningAway) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		var first [1]byte
		if _, err := conn.Read(first[:]); err == nil && first[0] == rpc.InsistGreeting {
			return conn, nil
		}
		conn.Close()
	}
}

// A server that refuses its caller's certificate may seem only to hang up, as it does to a caller with none.
func TestAProcessWithTLSThatHangsUpIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	node := httptest.NewUnstartedServer(nil)
	node.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	node.Listener = turningAway{node.Listener}
	node.StartTLS()
	defer node.Close()
	addr := node.Listener.Addr().String()
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	opts := Options{Dial: func(string) (api.RecoveryClient, error) { return api.NewRecoveryClient(conn), nil }}
	if got := ask(t.Context(), opts, addr); !got.occupied {
		t.Errorf("got %+v", got)
	}
}

// A node that is past its limits on connections does this, and so does a proxy for a dead machine.
func TestAProcessThatOnlyHangsUpIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer busy.Close()
	go func() {
		for conn, err := busy.Accept(); err == nil; conn, err = busy.Accept() {
			conn.Close()
		}
	}()
	_, _, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error { return nil })
	opts.Addrs = append(opts.Addrs, busy.Addr().String())
	plan, err := Look(t.Context(), opts)
	if err != nil {
		t.Fatal(err)
	}
	if plan.Refusal() == nil {
		t.Error("the recovery would go ahead")
	}
}

func TestALeavingMemberThatAnswersWithAnErrorIsNotTakenForLost(t *testing.T) {
	census := censusOf([]uint32{1, 2}, []held{{node: 1, id: 9, generation: 1}})
	census.View.Nodes[2].Addr, census.View.Nodes[2].Decommissioning, census.Occupied = "n3", true, []string{"n3"}
	if plan, err := NewPlan(census, Options{Lost: []ranges.NodeID{3, 4, 5, 6}}); err != nil || !strings.Contains(fmt.Sprint(plan.Refusal()), "may be a node that is serving") {
		t.Errorf("got %v and %v", err, plan.Refusal())
	}
}

// Nothing records that a decommission has finished, and no call tells a paused node from another program.
func TestAnyProgramAtADecommissionedNodesAddressHoldsARecoveryUp(t *testing.T) {
	for _, occupied := range [][]string{nil, {"n6"}} {
		census := censusOf([]uint32{1, 2}, []held{{node: 1, id: 9, generation: 1}})
		census.View.Nodes[5].Addr, census.View.Nodes[5].Decommissioning, census.Occupied = "n6", true, occupied
		plan, err := NewPlan(census, Options{Lost: []ranges.NodeID{3, 4, 5, 6}})
		if err != nil || (plan.Refusal() != nil) != (occupied != nil) {
			t.Errorf("with a process at %q: got %v and %v", occupied, err, plan.Refusal())
		}
	}
}

func TestANodeThatASurvivorHearsIsNotGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		heard   map[uint32]int64
		barred  []uint32
		refused bool
	}{
		"it has never been heard":        {},
		"it was heard just now":          {heard: map[uint32]int64{3: 0}, refused: true},
		"it was heard under 10 s ago":    {heard: map[uint32]int64{3: 9_999, 4: 60_000}, refused: true},
		"it was heard 10 s ago":          {heard: map[uint32]int64{3: 10_000}},
		"it is in no list of nodes":      {heard: map[uint32]int64{77: 50}, refused: true},
		"only the survivors are heard":   {heard: map[uint32]int64{1: 50}},
		"an earlier run has given it up": {heard: map[uint32]int64{3: 50}, barred: []uint32{3}},
	} {
		census := censusOf([]uint32{1, 2}, []held{{node: 1, id: 9, generation: 1}})
		census.Hosts[1].HeardMillisAgo, census.Hosts[0].Barred = c.heard, c.barred
		plan, err := NewPlan(census, Options{Lost: []ranges.NodeID{3, 4, 5, 6}})
		if err != nil || (plan.Refusal() != nil) != c.refused || (plan.Obstacle() != nil) != c.refused {
			t.Errorf("when %s: got %v and %v", name, err, plan.Refusal())
		}
	}
}

func TestAPlanWaitsForANodeThatHasJustStopped(t *testing.T) {
	t.Parallel()
	for _, stopped := range []bool{true, false} {
		var looks atomic.Int64
		_, _, opts := newestInOldFiles(t, func(resp *api.ListCopiesResponse) error {
			if looks.Add(1) == 1 || !stopped {
				resp.HeardMillisAgo = map[uint32]int64{6: 9_900}
			}
			return nil
		})
		var said string
		plan, err := LookWhenQuiet(t.Context(), opts, func(doing string) { said = doing })
		if err != nil || (plan.Refusal() == nil) != stopped || !strings.Contains(said, "until node 6 has been silent") {
			t.Errorf("if stopped is %v: got %v and %v, after %q", stopped, err, plan.Refusal(), said)
		}
	}
}

func TestOnlyANodeThatCannotBeWaitedForIsAdvisedAsLost(t *testing.T) {
	for want, found := range map[string]func(*Census){
		"if its disk is gone for good": func(*Census) {},
		"has yet to list its copies":   func(c *Census) { c.Occupied = []string{"n3"} },
		"was waiting for a new ID":     func(c *Census) { c.Hosts[0].Applicants = map[uint32]string{3: "n3"} },
		"leave it running": func(c *Census) {
			c.Hosts = slices.Insert(c.Hosts, 0, &Host{Addr: "n3", ListCopiesResponse: &api.ListCopiesResponse{}})
		},
	} {
		census := censusOf([]uint32{1, 2}, []held{{node: 1, id: 9, generation: 1}})
		census.View.Nodes[2].Addr = "n3"
		found(census)
		if plan, err := NewPlan(census, Options{Lost: []ranges.NodeID{4, 5, 6}}); err != nil || !strings.Contains(fmt.Sprint(plan.Refusal()), want) {
			t.Errorf("got %v and %v, want %q", err, plan.Refusal(), want)
		}
	}
}

func TestALeavingNodeIsMissedIfKeysMayHaveMovedThere(t *testing.T) {
	stale := func(edit func(*api.RangeCopy)) []held { return []held{{node: 1, id: 9, generation: 1, edit: edit}} }
	for name, c := range map[string]struct {
		copies     []held
		tombstones map[uint64]uint32
	}{
		"they have no copy":                    {},
		"their copy is a remnant":              {copies: stale(func(c *api.RangeCopy) { c.Remnant = true })},
		"their copy is in old files":           {copies: stale(func(c *api.RangeCopy) { c.OldFiles = &api.OldFiles{} })},
		"their copy names a member that's out": {copies: stale(nil), tombstones: map[uint64]uint32{9: 2}},
	} {
		census := censusOf([]uint32{1, 2}, c.copies)
		census.Hosts[1].Tombstones, census.View.Nodes[5].ReplacedBy = c.tombstones, 2
		plan, err := NewPlan(census, Options{Lost: []ranges.NodeID{3, 4, 5}, CreateEmpty: true})
		if err != nil || !strings.HasPrefix(fmt.Sprint(plan.Refusal()), "node 6 does not answer") {
			t.Errorf("when %s: got %v and %v", name, err, plan.Refusal())
		}
	}
}

// A node that exits on a full disk and is started again makes its ranges come and go.
func TestARunThatGoesBackAndForthGivesUpAndNamesTheFullDisk(t *testing.T) {
	t.Parallel()
	var looks atomic.Int64
	survivor, waiter, opts := newestInOldFiles(t, func(resp *api.ListCopiesResponse) error {
		rebuilt := func(id uint64, start, end string, serving bool) *api.RangeCopy {
			return held{id: id, generation: ranges.GenerationLeap, start: start, end: end, edit: func(c *api.RangeCopy) {
				c.Range.Replicas, c.Serving = []*api.Replica{{Id: 1, NodeId: 6, Role: api.Role_ROLE_VOTER}}, serving
			}}.proto()
		}
		resp.NodeId, resp.DiskFull, resp.Barred = 6, true, []uint32{1, 2, 3, 5}
		resp.Copies = []*api.RangeCopy{rebuilt(9, "", "m", false), rebuilt(10, "m", "", looks.Add(1)%2 == 0)}
		if looks.Load() > 100 {
			t.Error("the run is still going")
			resp.Copies[1].Serving = true
		}
		return nil
	})
	plan, err := Look(t.Context(), opts)
	if err == nil {
		err = Run(t.Context(), plan, opts, 2*time.Second, func(string) {})
	}
	if got := fmt.Sprint(err); !strings.HasSuffix(got, "disk of node 6 at "+waiter.addr) || survivor.rebuilt.Load() {
		t.Errorf("got %s", got)
	}
}

func TestNoPlanIsCompleteWithoutAListOfNodes(t *testing.T) {
	census := censusOf([]uint32{1, 2}, []held{{node: 1, id: 9, generation: 1}})
	census.View.Nodes = nil
	if plan, err := NewPlan(census, Options{}); err != nil || !strings.Contains(fmt.Sprint(plan.Obstacle()), "has a list of nodes") {
		t.Errorf("got %v and %v", err, plan.Obstacle())
	}
}
