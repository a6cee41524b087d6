package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/ranges"
)

const (
	// leasePollEvery is the resolution of the times that a wait reports.
	leasePollEvery = 50 * time.Millisecond
	httpTimeout    = 2 * time.Second
)

// Lease is an element of a node's /v1/leases.
type Lease struct {
	Range     ranges.ID `json:"range"`
	Sequence  uint64    `json:"seq"`
	System    bool      `json:"system"`
	Preferred bool      `json:"preferred"`
	Start     string    `json:"start"`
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
var web = http.Client{Transport: &http.Transport{IdleConnTimeout: time.Minute}, Timeout: httpTimeout}

func (n Node) get(ctx context.Context, path string, read func(io.Reader) error) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+path, nil)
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

// Await returns once at least want's numbers of ranges have a lease, and have
// it at home, in one Census.
func (l *Lab) Await(ctx context.Context, want Counts) error {
	return l.await(ctx, want, func(string) {})
}

func (l *Lab) await(ctx context.Context, want Counts, progress func(string)) error {
	var waitingFor string
	return poll(ctx, leasePollEvery, func() (string, error) {
		byNode, err := l.Counts(ctx)
		got := Total(byNode)
		if err == nil && got.covers(want) {
			var census Census
			census, err = l.Census(ctx)
			if got = census.Counts(); got.covers(want) {
				return "", err
			}
		}
		// The last round is cut short, and the one before it is worth reporting.
		if ctx.Err() == nil || waitingFor == "" {
			waitingFor = fmt.Sprintf("leases: %d of %d system, %d of %d user, %d at home", got.System, want.System, got.User, want.User, got.Home)
			progress(waitingFor)
		}
		return waitingFor, err
	})
}

func (c Counts) covers(want Counts) bool {
	return c.User >= want.User && c.System >= want.System && c.Home >= want.Home
}

// AwaitHome returns once 99% of the user ranges of an earlier census have their
// lease at home.
func (l *Lab) AwaitHome(ctx context.Context, before Census) error {
	home := (before.Counts().User*99 + 99) / 100
	return l.Await(ctx, Counts{User: home, Home: home})
}

// Recovery is how long the last system range and the last user range went
// without a lease.
type Recovery struct {
	System, User time.Duration
}

// AwaitRecovery returns once every range of an earlier census has been seen with
// a lease, on a node that Census would ask. Times count from since, and are those
// of the answers, so they err on the long side.
func (l *Lab) AwaitRecovery(ctx context.Context, before Census, since time.Time, ignore ...NodeID) (Recovery, error) {
	var (
		recovery Recovery
		missing  = before.Ranges()
		mu       sync.Mutex
		listed   = map[NodeID]Counts{}
	)
	// Listing every lease in every round would slow what is being timed, so a node
	// is listed only when its counts change. Lists of a second ago are forgotten,
	// since a lease gained and a lease given away leave the counts as they were.
	forgotten := time.Now()
	look := func(n Node) (Counts, error) {
		counts, err := n.Counts(ctx)
		mu.Lock()
		unchanged := counts == listed[n.ID]
		mu.Unlock()
		if err != nil || unchanged {
			return counts, err
		}
		leases, err := n.Leases(ctx)
		if err != nil {
			return counts, err
		}
		mu.Lock()
		defer mu.Unlock()
		listed[n.ID] = counts
		for _, lease := range leases {
			if _, ok := missing[lease.Range]; !ok {
				continue
			}
			delete(missing, lease.Range)
			if lease.System {
				recovery.System = time.Since(since)
			} else {
				recovery.User = time.Since(since)
			}
		}
		return counts, nil
	}
	err := poll(ctx, leasePollEvery, func() (string, error) {
		if time.Since(forgotten) > time.Second {
			clear(listed)
			forgotten = time.Now()
		}
		if _, err := ask(l, ignore, look); err != nil || len(missing) == 0 {
			return "", err
		}
		return describeMissing(missing), nil
	})
	return recovery, err
}

func describeMissing(missing map[ranges.ID]Lease) string {
	var (
		system int
		ids    []ranges.ID
	)
	for id, lease := range missing {
		ids = append(ids, id)
		if lease.System {
			system++
		}
	}
	slices.Sort(ids)
	return fmt.Sprintf("%d system and %d user ranges have no lease, among them %v", system, len(ids)-system, ids[:min(len(ids), 5)])
}
