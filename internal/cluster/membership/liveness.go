package membership

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// HeartbeatEvery is how often a node reports to the liveness range, apart from its RestFor.
	HeartbeatEvery = 5 * time.Second
	// BreakAfter is a silence that one lost heartbeat does not explain.
	BreakAfter = 5 * HeartbeatEvery / 2
	// DefaultDeadAfter outlasts a reboot, which should not cost a node's data.
	DefaultDeadAfter = 5 * time.Minute

	// Silence is measured on a clock in the liveness range, which only heartbeats
	// advance, each by the monotonic time since its node's last. So it stands still
	// while the range is down, and no wall clock has any say.
	clockKey        = system.Liveness + "{beats}/clock"
	heartbeatPrefix = system.Liveness + "{beats}/node/"
	// beatSpacing has the liveness range take at most 33 heartbeats a second.
	beatSpacing = 30 * time.Millisecond
	// maxAdvance, with twice a node's rest, is all that an outage of any length adds to anyone's silence.
	maxAdvance = 2 * HeartbeatEvery
	// readAtOnce is within a batch's limit on operations.
	readAtOnce = 512
)

// RestFor returns how much longer than HeartbeatEvery a node leaves between heartbeats, in a cluster of so many nodes.
func RestFor(nodes int) time.Duration { return max(time.Duration(nodes)*beatSpacing-HeartbeatEvery, 0) }

// Vitals is what a node says of itself, for deciding where replicas go.
type Vitals struct {
	Replicas int `json:"replicas"`
	Leases   int `json:"leases"`
	// Load is in requests a second.
	Load float64 `json:"load"`
	// Full means that its disk has no room for more replicas.
	Full bool `json:"full,omitempty"`
	// Tight means that its disk is not far from full.
	Tight bool `json:"tight,omitempty"`
	// Bytes sums its replicas' keys and values, and Room is how many more its disk can take. Release 0.4 gives neither.
	Bytes int64  `json:"bytes,omitempty"`
	Room  *int64 `json:"room,omitempty"`
	// Peers are the nodes that it shares ranges with.
	Peers []ranges.NodeID `json:"peers"`
}

// Heartbeat is a node's latest heartbeat.
type Heartbeat struct {
	Node ranges.NodeID `json:"node"`
	// At is on the liveness clock.
	At time.Duration `json:"at"`
	// Since is the first of the heartbeats that the node has made without a break.
	Since time.Duration `json:"since,omitempty"`
	// Rest is how long the node now means to be silent, on top of HeartbeatEvery.
	Rest time.Duration `json:"rest,omitempty"`
	Vitals
}

// Heart writes one node's heartbeats. It is not safe for concurrent use.
type Heart struct {
	Node   ranges.NodeID
	Do     system.Do
	Clock  clock.Clock
	Vitals func() Vitals
	// Rest is as in Heartbeat.
	Rest time.Duration

	// The last beat that was written, on the liveness clock and on ours.
	lastAt   time.Duration
	lastMono clock.Mono
	since    time.Duration

	// due is when the rest after the last attempt ends. If that failed, so have all since failingSince.
	due, failingSince clock.Mono
	failure           error
}

// BeatIfDue is Beat, unless the node is resting. It then returns the last outcome. Call it every HeartbeatEvery.
//
// Readers know only of the rest that was written, so another after a failure would read as silence. But all nodes
// fail together if the range is down or overloaded. So a node rests for as long as it has been failing, up to Rest.
func (h *Heart) BeatIfDue(ctx context.Context) error {
	now := h.Clock.Now().Mono
	if now < h.due {
		return h.failure
	}
	if h.failure == nil {
		h.failingSince = now
	}
	rest := h.Rest
	if h.failure = h.Beat(ctx); h.failure != nil {
		rest = min(rest, now.Sub(h.failingSince))
	}
	h.due = now.Add(rest)
	return h.failure
}

// Beat writes one heartbeat.
func (h *Heart) Beat(ctx context.Context) error {
	at, err := readClock(ctx, h.Do)
	if err != nil {
		return err
	}
	now := h.Clock.Now().Mono
	if h.lastMono != 0 {
		at = max(at, h.lastAt+min(now.Sub(h.lastMono), maxAdvance+2*h.Rest))
	}
	since := h.since
	if h.lastMono == 0 || at-h.lastAt > BreakAfter+2*h.Rest {
		since = at
	}
	value, err := json.Marshal(Heartbeat{h.Node, at, since, h.Rest, h.Vitals()})
	if err != nil {
		return err
	}
	heartbeat := system.Put(heartbeatKey(h.Node), value)
	_, err = h.Do(ctx, &api.Request{Space: api.Space_SPACE_SYSTEM, Background: true, Batch: &api.Batch{
		Conditions: system.If([]byte(clockKey), api.Comparison_COMPARISON_LESS, encodeReading(at)),
		ThenOps:    []*api.Op{heartbeat, system.Put([]byte(clockKey), encodeReading(at))},
		ElseOps:    []*api.Op{heartbeat},
	}})
	if err != nil {
		return fmt.Errorf("writing to the liveness range: %w", err)
	}
	h.lastAt, h.lastMono, h.since = at, now, since
	return nil
}

func heartbeatKey(node ranges.NodeID) []byte {
	return fmt.Appendf(nil, "%s%010d", heartbeatPrefix, node)
}

// encodeReading makes readings compare as bytes.
func encodeReading(at time.Duration) []byte { return binary.BigEndian.AppendUint64(nil, uint64(at)) }

func readClock(ctx context.Context, do system.Do) (time.Duration, error) {
	value, err := do.Get(ctx, []byte(clockKey))
	if err != nil {
		return 0, fmt.Errorf("reading the liveness range: %w", err)
	}
	if len(value) != 8 {
		return 0, fmt.Errorf("the liveness clock reads %q, which is not a time", value)
	}
	return time.Duration(binary.BigEndian.Uint64(value)), nil
}

// Liveness is some nodes' latest heartbeats. It is for slow decisions, such as
// replacing a node's replicas. Leases never depend on it.
type Liveness struct {
	// Now is on the liveness clock.
	Now        time.Duration
	Heartbeats map[ranges.NodeID]Heartbeat
	// Unread has the nodes that the reader chose to leave out. Their silence means nothing.
	Unread map[ranges.NodeID]bool
}

// ReadLiveness reads the heartbeats of the given nodes, which have about 200 bytes each.
func ReadLiveness(ctx context.Context, do system.Do, nodes []ranges.NodeID) (Liveness, error) {
	// With the clock read first, a slow read cannot lengthen anyone's silence.
	now, err := readClock(ctx, do)
	if err != nil {
		return Liveness{}, err
	}
	l := Liveness{Now: now, Heartbeats: make(map[ranges.NodeID]Heartbeat, len(nodes))}
	for some := range slices.Chunk(nodes, readAtOnce) {
		b := &api.Batch{}
		for _, node := range some {
			b.ThenOps = append(b.ThenOps, &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: heartbeatKey(node)}}})
		}
		result, err := do.Batch(ctx, b)
		if err != nil {
			return Liveness{}, fmt.Errorf("reading the liveness range: %w", err)
		}
		for _, found := range result.Results {
			for _, kv := range found.Kvs {
				var heartbeat Heartbeat
				if err := json.Unmarshal(kv.Value, &heartbeat); err != nil {
					return Liveness{}, fmt.Errorf("heartbeat %q: %w", kv.Key, err)
				}
				l.Heartbeats[heartbeat.Node] = heartbeat
			}
		}
	}
	return l, nil
}

// Silence returns how long others have been beating since the node last did, less the rest that it announced.
func (l Liveness) Silence(n Node) time.Duration {
	return max(0, l.Now-max(n.Joined, l.Heartbeats[n.ID].At+l.Heartbeats[n.ID].Rest))
}
