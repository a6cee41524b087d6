package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const httpTimeout = 2 * time.Second

// Lease is an element of a node's /v1/leases.
type Lease struct {
	Range     ranges.ID `json:"range"`
	Sequence  uint64    `json:"seq"`
	System    bool      `json:"system"`
	Preferred bool      `json:"preferred"`
	Start     string    `json:"start"`
	End       string    `json:"end"`
}

// Counts is a node's /v1/leases?summary=1, or a sum of them.
type Counts struct {
	User   int `json:"user"`
	System int `json:"system"`
	// Home counts the user ranges whose lease is where it is preferred.
	Home int `json:"preferred"`
}

// Leases returns what the node would serve at this instant.
func (n Node) Leases(ctx context.Context) ([]Lease, error) {
	var page struct {
		Leases []Lease `json:"leases"`
	}
	err := n.get(ctx, "/v1/leases", func(r io.Reader) error { return json.NewDecoder(r).Decode(&page) })
	return page.Leases, err
}

// Counts counts what the node would serve at this instant.
func (n Node) Counts(ctx context.Context) (counts Counts, err error) {
	err = n.get(ctx, "/v1/leases?summary=1", func(r io.Reader) error { return json.NewDecoder(r).Decode(&counts) })
	return counts, err
}

// web has no proxy, and room for an idle connection to every node.
var web = http.Client{Transport: &http.Transport{IdleConnTimeout: time.Minute, DialTLSContext: dialTLS}, Timeout: httpTimeout}

func (n Node) get(ctx context.Context, path string, read func(io.Reader) error) error {
	scheme := "http://"
	if n.certs != "" {
		scheme, ctx = "https://", context.WithValue(ctx, certsKey{}, n.certs)
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+n.HTTP+path, nil)
	if err != nil {
		return err
	}
	resp, err := web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("node %d answers %s with %s", n.ID, path, resp.Status)
	}
	return read(resp.Body)
}

func discard(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

// Census is the leases of every node that answered.
type Census map[NodeID][]Lease

// Ranges returns the latest lease of each range in the census.
func (c Census) Ranges() map[ranges.ID]Lease {
	latest := map[ranges.ID]Lease{}
	for _, leases := range c {
		for _, lease := range leases {
			if lease.Sequence >= latest[lease.Range].Sequence {
				latest[lease.Range] = lease
			}
		}
	}
	return latest
}

// Counts counts each range once, even if its lease moved between two answers.
func (c Census) Counts() Counts {
	var counts Counts
	for _, lease := range c.Ranges() {
		if lease.System {
			counts.System++
			continue
		}
		counts.User++
		if lease.Preferred {
			counts.Home++
		}
	}
	return counts
}

// Of returns the part of the census that some nodes answered.
func (c Census) Of(nodes ...NodeID) Census {
	part := Census{}
	for _, id := range nodes {
		part[id] = c[id]
	}
	return part
}

// Busiest returns the candidate that holds the most system ranges, and of those
// the most user ranges.
func (c Census) Busiest(candidates []NodeID) NodeID {
	return slices.MaxFunc(candidates, func(a, b NodeID) int {
		x, y := c.Of(a).Counts(), c.Of(b).Counts()
		return cmp.Or(cmp.Compare(x.System, y.System), cmp.Compare(x.User, y.User))
	})
}

// ask calls all running nodes at once, but for those that a fault has disabled
// and those in ignore. A node that does not answer is left out.
func ask[T Counts | []Lease](l *Lab, ignore []NodeID, call func(Node) (T, error)) (map[NodeID]T, error) {
	c, err := l.Cluster()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	answers := map[NodeID]T{}
	err = each(c.Nodes, func(n Node) error {
		_, state, err := n.Process()
		if state != Running || c.Disabled(n.ID) || slices.Contains(ignore, n.ID) {
			return err
		}
		if answer, err := call(n); err == nil {
			mu.Lock()
			defer mu.Unlock()
			answers[n.ID] = answer
		}
		return nil
	})
	return answers, err
}

// Census lists the leases of all nodes, but for dead, paused, isolated and
// stalled ones, and those in ignore.
func (l *Lab) Census(ctx context.Context, ignore ...NodeID) (Census, error) {
	return ask(l, ignore, func(n Node) ([]Lease, error) { return n.Leases(ctx) })
}

// Counts is a cheap Census, which only counts.
func (l *Lab) Counts(ctx context.Context, ignore ...NodeID) (map[NodeID]Counts, error) {
	return ask(l, ignore, func(n Node) (Counts, error) { return n.Counts(ctx) })
}

// Total adds up the nodes' counts.
func Total(byNode map[NodeID]Counts) Counts {
	var total Counts
	for _, c := range byNode {
		total = Counts{total.User + c.User, total.System + c.System, total.Home + c.Home}
	}
	return total
}
