package membership

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

var (
	// ErrNoSuchNode means that the cluster has never had a node with that ID.
	ErrNoSuchNode = errors.New("no such node")
	// ErrBadApplicant means that registering again would fail again.
	ErrBadApplicant = errors.New("the node cannot be registered")
)

// Applicant is a data directory that asks to be a node.
type Applicant struct {
	Directory, Addr, Region, Zone string
	// Replaces is the ID that the directory had before it was found to be old or damaged.
	Replaces ranges.NodeID
}

// Validate checks a on its own.
func (a Applicant) Validate() error {
	if a.Directory == "" || a.Addr == "" {
		return fmt.Errorf("%w: it needs a directory ID and an address, and has %q and %q", ErrBadApplicant, a.Directory, a.Addr)
	}
	if err := cmp.Or(placement.CheckRegion(a.Region), placement.CheckZone(a.Zone)); err != nil {
		return fmt.Errorf("%w: %w", ErrBadApplicant, err)
	}
	return nil
}

// Register returns the directory's node, and the view then includes it. A known
// directory keeps its ID and may change its address and zone. A new one gets a new ID, and
// succeeds the node that it names and any at its address. The caller has checked
// that those do not answer.
func (t *Tracker) Register(ctx context.Context, a Applicant) (node Node, err error) {
	if err := a.Validate(); err != nil {
		return Node{}, err
	}
	err = t.change(ctx, func(v *View) ([]Node, error) {
		v, err := t.recallAddress(ctx, v, a)
		if err != nil {
			return nil, err
		}
		var known bool
		if node, known = v.nodeIn(a.Directory); !known {
			if err := v.checkSpelling(a.Region); err != nil {
				return nil, err
			}
			now, err := readClock(ctx, t.do)
			if err != nil {
				return nil, err
			}
			epoch, err := t.do.EpochOf(ctx, []byte(versionKey))
			if err != nil {
				return nil, fmt.Errorf("reading the liveness range: %w", err)
			}
			node = Node{ID: v.nextID(time.Now(), epoch), Directory: a.Directory, Addr: a.Addr, Region: a.Region, Zone: a.Zone, Joined: now}
			untaken, err := t.untaken(ctx, v, a.Replaces)
			return v.seat(node, a.Replaces, untaken...), err
		}
		rezoned := node.Zone != a.Zone
		switch node.Zone = a.Zone; {
		case node.Region != a.Region:
			return nil, fmt.Errorf("%w: node %d belongs to region %q, not %q", ErrBadApplicant, node.ID, node.Region, a.Region)
		case node.Gone():
			node.Addr, node.ReplacedBy = a.Addr, 0
			return v.seat(node, 0), nil
		case node.Addr == a.Addr && rezoned:
			return []Node{node}, nil
		case node.Addr == a.Addr:
			return nil, nil
		}
		node.Addr, node.MovedFrom = a.Addr, node.Addr
		return []Node{node}, nil
	})
	if err != nil {
		return Node{}, err
	}
	node, _ = t.View().Node(node.ID)
	return node, nil
}

// recallAddress returns v with the applicant's address in the other records that are stored with it. A copied directory has
// dropped the addresses, and may have found nobody who knows that of a dead node.
func (t *Tracker) recallAddress(ctx context.Context, v *View, a Applicant) (*View, error) {
	if !slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.Addr == "" && !n.Gone() }) {
		return v, nil
	}
	stored, err := readRecords(ctx, t.do, 0)
	return v.withNodes(slices.DeleteFunc(stored, func(n Node) bool { return n.Addr != a.Addr || n.Directory == a.Directory || !v.has(n) })), err
}

// untaken returns the earlier successors of a node that have never reported. Its directory may have crashed before
// it saved such an ID, and come back at another address. One that does run takes its place back.
func (t *Tracker) untaken(ctx context.Context, v *View, former ranges.NodeID) (ids []ranges.NodeID, _ error) {
	for _, n := range v.Nodes {
		if former == 0 || n.Former != former || n.Gone() {
			continue
		}
		if heartbeat, err := t.do.Get(ctx, heartbeatKey(n.ID)); err != nil {
			return nil, fmt.Errorf("reading the liveness range: %w", err)
		} else if heartbeat == nil {
			ids = append(ids, n.ID)
		}
	}
	return ids, nil
}

// checkSpelling refuses a new region that differs from a present one only in case. Its nodes
// would get no replicas, or count as safe from a failure that they share.
func (v *View) checkSpelling(region string) error {
	like := slices.IndexFunc(v.Nodes, func(n Node) bool { return n.Staying() && strings.EqualFold(n.Region, region) })
	if like < 0 || slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.Region == region }) {
		return nil
	}
	return fmt.Errorf("%w: region %q differs only in case from the cluster's %q: start it with that name and an empty directory", ErrBadApplicant, region, v.Nodes[like].Region)
}

// seat returns the record of a node that is new or has returned, and then those of
// the nodes that it succeeds.
func (v *View) seat(node Node, replaces ranges.NodeID, untaken ...ranges.NodeID) []Node {
	node.Former = cmp.Or(replaces, node.Former)
	var replaced []Node
	taken := map[uint32]bool{}
	for _, old := range v.Nodes {
		if !old.Gone() && (old.Addr == node.Addr || old.ID == replaces || slices.Contains(untaken, old.ID)) {
			old.ReplacedBy = node.ID
			replaced = append(replaced, old)
			// What an operator asked of a directory outlasts its ID. An address passes nothing
			// on, and nor does a node that a recovery gave up, which is welcome as a new one.
			// A directory that crashed before it took its new ID still names the one before.
			if replaces != 0 && (old.ID == replaces || old.Former == replaces) && !old.Lost {
				node.Marks = old.Marks
			}
		} else if old.Staying() && old.Region == node.Region {
			taken[old.Seat] = true
		}
	}
	// In its predecessor's seat the node fits exactly the ranges that lost a replica.
	for _, old := range replaced {
		if old.Region == node.Region {
			node.Seat = old.Seat
		}
	}
	for taken[node.Seat] {
		node.Seat++
	}
	return append([]Node{node}, replaced...)
}

// Mark edits a node's marks and returns its record. edit may be called again if
// another change gets in first.
func (t *Tracker) Mark(ctx context.Context, id ranges.NodeID, edit func(*Marks)) (Node, error) {
	err := t.change(ctx, func(v *View) ([]Node, error) {
		node, found := v.Node(id)
		if !found {
			return nil, fmt.Errorf("%w: %d", ErrNoSuchNode, id)
		}
		before := node.Marks
		edit(&node.Marks)
		if node.Marks == before {
			return nil, nil
		}
		return []Node{node}, nil
	})
	node, _ := t.View().Node(id)
	return node, err
}

// change writes the records that decide returns, provided that the view it was
// shown is still the latest. On success the view includes them.
func (t *Tracker) change(ctx context.Context, decide func(*View) ([]Node, error)) error {
	err := t.do.Swap(ctx, func() (*api.Batch, error) {
		if err := t.RefreshNodes(ctx); err != nil {
			return nil, err
		}
		v := t.View()
		records, err := decide(v)
		if err != nil || len(records) == 0 {
			return nil, err
		}
		return v.write(records, v.Version)
	})
	if err != nil {
		return err
	}
	return t.RefreshNodes(ctx)
}

// write returns the batch that stores records under the versions after the given one, if v is what is stored.
func (v *View) write(records []Node, version uint64) (*api.Batch, error) {
	b := &api.Batch{Conditions: system.If([]byte(versionKey), api.Comparison_COMPARISON_EQUAL, versionValue(v.Version))}
	for _, record := range records {
		if record.Version != 0 {
			b.ThenOps = append(b.ThenOps, system.Delete(recordKey(record.Version)))
		}
		version++
		record.Version = version
		value, err := json.Marshal(record)
		if err != nil {
			return nil, err
		}
		b.ThenOps = append(b.ThenOps, system.Put(recordKey(version), value))
	}
	b.ThenOps = append(b.ThenOps, system.Put([]byte(versionKey), versionValue(version)))
	return b, nil
}
