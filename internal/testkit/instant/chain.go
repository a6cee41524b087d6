package instant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/client"
)

const (
	chains, linksPerChain = 4, 5
	readEvery             = 5 * time.Millisecond
)

// chain writes the numbers from 1 up, each to the next of its links in turn, and from the
// other client than the last. So at any instant its links hold consecutive numbers.
type chain struct {
	name  string
	links []string
	// byReading means that a step is over once the other client has read it, which may be
	// before the writer has its answer.
	byReading bool
}

// newChains puts the same link of every chain in one range.
func newChains(places []string) (all []activity) {
	for i := range chains {
		c := &chain{name: fmt.Sprint("chain ", i), byReading: i%2 == 1}
		for link := range linksPerChain {
			c.links = append(c.links, fmt.Sprintf("%slink-%d/%d", places[link%len(places)], link, i))
		}
		all = append(all, c)
	}
	return all
}

func (c *chain) String() string { return c.name }

func (c *chain) splits() (at []string) {
	for _, link := range c.links {
		at = append(at, link[:len(link)-1])
	}
	return at
}

func (c *chain) step(ctx context.Context, clients clients, n int64) error {
	// The condition keeps a copy that a fault has delayed from undoing a later step.
	link := c.links[n%linksPerChain]
	write := client.Batch{
		If:   []client.Condition{client.Version(link, client.Equal, (n-1)/linksPerChain)},
		Then: []client.Op{client.Put(link, strconv.AppendInt(nil, n, 10))},
	}
	if !c.byReading {
		_, err := clients[n%2].Do(ctx, write)
		return err
	}
	clients[n%2].Start(ctx, write, func(client.Result, error) {})
	for {
		if seen, err := number(ctx, clients[(n+1)%2], link); err != nil || seen == n {
			return err
		}
		time.Sleep(readEvery)
	}
}

func (c *chain) check(ctx context.Context, kv *client.Client, _ int64) (steps int64, problem string, err error) {
	held := make([]int64, len(c.links))
	for i, link := range c.links {
		if held[i], err = number(ctx, kv, link); err != nil {
			return 0, "", err
		}
	}
	steps = slices.Max(held)
	for n := steps; n > max(steps-linksPerChain, 0); n-- {
		if held[n%linksPerChain] != n {
			return steps, fmt.Sprintf("it has write %d and lacks write %d, which came before", steps, n), nil
		}
	}
	return steps, "", nil
}

// number reads a key that holds an integer, and takes a missing one for zero.
func number(ctx context.Context, kv *client.Client, key string) (int64, error) {
	found, err := kv.Get(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(found.Value), 10, 64)
}
