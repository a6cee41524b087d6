// Package demo shows a cluster serving a ledger through two failures, and judges
// it by the store's promises. Every figure is measured from outside the nodes.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/lab/drill"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// The demo's size leaves room on two cores, which also run the load.
const (
	nodes      = 9
	userRanges = 1200
	rate       = 1000
	transfers  = 25

	// scene is how long each state is left on show.
	scene = 7 * time.Second
	// settleTimeout bounds each wait for all leases that no promise limits.
	settleTimeout = 2 * time.Minute
)

// Options are the choices that a demo leaves open.
type Options struct {
	// Keep leaves the cluster running, and its directory in place.
	Keep bool
	// Port is the lab's first. Zero picks free ones.
	Port int
	// Story receives the running commentary.
	Story  io.Writer
	Colour bool
}

// Run gives the demo. An error means that it could not be finished. Otherwise
// the result has the verdict.
func Run(ctx context.Context, opts Options) (result Result, err error) {
	if opts.Port == 0 {
		if opts.Port, err = lab.FreePort(ctx, nodes); err != nil {
			return Result{}, err
		}
	}
	dir, err := os.MkdirTemp("", "leasekeeper-demo-")
	if err != nil {
		return Result{}, err
	}
	story := &story{out: opts.Story, colour: opts.Colour}
	story.say("Starting %d node processes in three regions, with round trips of %v ms between them.", nodes, lab.DefaultRTT)
	starting, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	l, err := lab.Up(starting, lab.Options{Dir: dir, Nodes: nodes, Ranges: userRanges, Port: opts.Port})
	if err != nil {
		return Result{}, errors.Join(err, os.RemoveAll(dir))
	}

	result, err = perform(ctx, l, story)
	if opts.Keep && ctx.Err() == nil {
		if err != nil {
			return result, fmt.Errorf("%w\nThe cluster is left running in %s", err, dir)
		}
		return result, nil
	}
	result.Kept = nil
	return result, errors.Join(err, l.Down(context.WithoutCancel(ctx)), os.RemoveAll(dir))
}

// performance is a demo under way.
type performance struct {
	lab     *lab.Lab
	cluster *lab.Cluster
	story   *story

	failures []drill.Failure
	back     drill.Return
}

func perform(ctx context.Context, l *lab.Lab, story *story) (Result, error) {
	c, err := l.Cluster()
	if err != nil {
		return Result{}, err
	}
	store, err := client.Dial(ctx, c.Addrs(), client.Options{})
	if err != nil {
		return Result{}, err
	}
	defer store.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	traffic, err := workload.Start(ctx, ledger.New(store), workload.Config{
		Merchants: c.Merchants, Rate: rate, Profile: workload.Day, Seed: rand.Uint64(),
	})
	if err != nil {
		return Result{}, err
	}
	payments, err := bank.Start(ctx, bank.Config{Merchants: c.Merchants, Regions: lab.Regions[:], Rate: transfers, Seed: rand.Uint64()}, ledger.New(store))
	if err != nil {
		return Result{}, err
	}
	story.say("All %d ranges have a lease at home. Sending %d ledger requests and %d transfers or holds a second, each checked.", userRanges, rate, transfers)

	p := &performance{lab: l, cluster: c, story: story}
	stopBoard := story.showBoard(ctx, l, traffic)
	err = p.play(ctx)
	stopBoard()
	if err != nil {
		return Result{}, err
	}
	story.say("Stopping the traffic, and reconciling every merchant that it touched.")
	traffic.Stop()
	payments.Stop()
	report, verdict := traffic.Wait(), payments.Settle(ctx, store, ledger.New(store))
	if ctx.Err() != nil {
		return Result{}, context.Cause(ctx)
	}
	result := judge(p.failures, p.back, report)
	result.Promises = append(result.Promises, judgeTransfers(payments.Report(), verdict))
	result.Kept = &Kept{Dir: l.Dir(), Addr: c.Nodes[0].Addr, Console: "http://" + c.Nodes[0].HTTP + "/"}
	return result, nil
}

// play fails two nodes of one region, one after the other. A range keeps two
// replicas at home, so only the second failure sends leases away.
func (p *performance) play(ctx context.Context) error {
	first, err := p.fail(ctx, lab.Kill, p.cluster.IDs(), "Killing node %d with SIGKILL. It holds %d user and %d system leases.")
	if err != nil {
		return err
	}
	neighbours, err := p.cluster.InRegion(first.Region)
	if err != nil {
		return err
	}
	neighbours = slices.DeleteFunc(neighbours, func(id lab.NodeID) bool { return id == first.ID })
	second, err := p.fail(ctx, lab.StallDisk, neighbours, "Stalling node %d's disk too, while its process lives on. It holds %d user and %d system leases.")
	if err != nil {
		return err
	}

	if err := linger(ctx); err != nil {
		return err
	}
	p.story.say("Restarting node %d, and freeing node %d's disk.", first.ID, second.ID)
	if p.back, err = drill.Restore(ctx, p.lab); err != nil {
		return err
	}
	p.story.say("Both can serve, and the leases are home, after %s.", seconds(p.back.Home))
	return linger(ctx)
}

// fail hits the candidate that has the most to lose.
func (p *performance) fail(ctx context.Context, kind lab.Kind, candidates []lab.NodeID, announcement string) (lab.Node, error) {
	if err := linger(ctx); err != nil {
		return lab.Node{}, err
	}
	settling, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	all := p.lab.Formed()
	before, err := p.lab.Await(settling, lab.Counts{User: all.User, System: all.System})
	if err != nil {
		return lab.Node{}, err
	}
	victim := before.Busiest(candidates)
	held := before.Of(victim).Counts()
	p.story.say(announcement, victim, held.User, held.System)
	failure, err := drill.Fail(ctx, p.lab, before, lab.Fault{Kind: kind, Nodes: []lab.NodeID{victim}}, victim)
	if err != nil {
		return lab.Node{}, err
	}
	p.failures = append(p.failures, failure)
	p.story.say("Every range has a lease again, after %s.", seconds(max(failure.Recovery.User, failure.Recovery.System)))
	return p.cluster.Node(victim)
}

func linger(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(scene):
		return nil
	}
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.2f s", d.Seconds()) }
