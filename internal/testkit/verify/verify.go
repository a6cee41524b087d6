// Package verify checks the store's promises from outside, on real processes.
//
// A run is a series of rounds. Each starts from a whole cluster, injects some faults
// from a seeded schedule, heals them, and judges what clients and polls saw. It uses
// only what any client or operator can: the gRPC services and /v1/leases.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// labDir is where a run keeps its lab.
	labDir = "lab"
	// minRounds gives one round with traffic and one without.
	minRounds = 2
	// Below minRate a round may have no post to check.
	minRate, maxRate = 100, 1_000_000
)

// Options describe a run.
type Options struct {
	// Duration is the time after which no new round starts.
	Duration      time.Duration
	Seed          uint64
	Nodes, Ranges int
	RTT           lab.RTT
	// Rate is the most requests a second, half of them the ledger's.
	Rate float64
	// Faults are names from Kinds. None means all.
	Faults []string
	// Dir must be empty or missing, and is kept. The default is a temporary
	// directory, which is kept only if the run fails.
	Dir string
	// Port is the lab's first. Zero picks free ones.
	Port int
	// Binary is the leasekeeper program. The default is the running one.
	Binary string
	// Programs is as in lab.Options.
	Programs map[lab.NodeID]string
	// Story is told of each round and each violation.
	Story io.Writer
}

// Validate returns an error for options that Run would refuse. The lab judges its own.
func (o Options) Validate() error {
	switch {
	case o.Duration < 0:
		return fmt.Errorf("the duration is %v: it must not be negative", o.Duration)
	case !(o.Rate >= minRate && o.Rate <= maxRate):
		return fmt.Errorf("the rate must be from %d to %d requests a second, not %v", minRate, maxRate, o.Rate)
	}
	if _, err := newMenu(o.Faults); err != nil || o.Dir == "" {
		return err
	}
	entries, err := os.ReadDir(o.Dir)
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and a run destroys data on purpose: name a new directory", o.Dir)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// run is what outlasts a round.
type run struct {
	opts    Options
	dir     string
	lab     *lab.Lab
	cluster *lab.Cluster
	// conns are in the order of the lab's nodes.
	conns []*grpc.ClientConn
	// ids are the nodes' IDs in the cluster when it was last whole, by address.
	ids map[string]uint32
	// clusterID keeps a request from a node of another cluster.
	clusterID string
	// lent is the number of a dead node whose address another cluster has, or zero.
	lent     atomic.Int64
	schedule schedule
	log      *timeline
	watch    *watch

	// posts lists every acknowledged post.
	posts  *os.File
	closed []closedGroup
	banks  []*bank.Bank
	// continuous is nil if the run keeps no continuous backup.
	continuous *continuous
	saved      atomic.Int32
	tally      tally
	// telling orders writes to the story.
	telling sync.Mutex
}

// Run starts a cluster, tries it, and stops it. An error means that there is no
// verdict. Otherwise the result's Err is the verdict.
func Run(ctx context.Context, opts Options) (result Result, err error) {
	if err := opts.Validate(); err != nil {
		return Result{}, err
	}
	r := &run{opts: opts, dir: opts.Dir}
	if r.dir == "" {
		if r.dir, err = os.MkdirTemp("", "leasekeeper-verify-"); err != nil {
			return Result{}, err
		}
		defer func() {
			if result.Err() == nil {
				result.Dir, err = "", errors.Join(err, os.RemoveAll(r.dir))
			}
		}()
	}
	if err := r.startLab(ctx); err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, r.lab.Down(context.WithoutCancel(ctx))) }()
	return r.try(ctx)
}

func (r *run) startLab(ctx context.Context) (err error) {
	o := r.opts
	if o.Port == 0 {
		if o.Port, err = lab.FreePort(ctx, max(o.Nodes, 0)); err != nil {
			return err
		}
	}
	r.say("Starting %d nodes with %d ranges. The seed is %d.", o.Nodes, o.Ranges, o.Seed)
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	r.lab, err = lab.Up(ctx, lab.Options{Dir: filepath.Join(r.dir, labDir), Nodes: o.Nodes, Ranges: o.Ranges, RTT: &o.RTT, Port: o.Port, Binary: o.Binary, Programs: o.Programs})
	return err
}

func (r *run) try(ctx context.Context) (result Result, err error) {
	if r.cluster, err = r.lab.Cluster(); err != nil {
		return Result{}, err
	}
	pool := rpc.NewPool(nil)
	defer pool.Close()
	for _, addr := range r.cluster.Addrs() {
		conn, err := pool.Conn(addr)
		if err != nil {
			return Result{}, err
		}
		conn.Connect()
		r.conns = append(r.conns, conn)
	}
	if r.posts, err = os.Create(filepath.Join(r.dir, "posts.jsonl")); err != nil {
		return Result{}, err
	}
	defer r.posts.Close()
	record, err := os.Create(filepath.Join(r.dir, "timeline.txt"))
	if err != nil {
		return Result{}, err
	}
	defer record.Close()
	r.log = &timeline{began: time.Now(), out: record}
	r.watch = &watch{log: r.log, held: make([]int, len(r.cluster.Nodes))}

	var watching sync.WaitGroup
	watched, stopWatching := context.WithCancel(ctx)
	watching.Go(func() { r.watch.run(watched, r.cluster.Nodes) })
	unfinished := r.playRounds(ctx)
	stopWatching()
	watching.Wait()
	unfinished = errors.Join(unfinished, r.judgeRecords())

	result = Result{Seed: r.opts.Seed, Took: seconds(r.log.now()), Promises: r.tally.promises(), Kinds: r.tally.kinds, Rounds: r.tally.rounds, Dir: r.dir}
	if unfinished != nil {
		result.Unfinished = unfinished.Error()
		r.log.note("UNFINISHED: %v", unfinished)
	}
	return result, saveJSON(filepath.Join(r.dir, "result.json"), result)
}

func (r *run) playRounds(ctx context.Context) error {
	menu, err := newMenu(r.opts.Faults)
	if err != nil {
		return err
	}
	r.schedule = schedule{seed: r.opts.Seed, menu: menu, cluster: r.cluster}
	kv, err := r.dial(ctx)
	if err != nil {
		return err
	}
	r.clusterID = kv.Cluster()
	if err = kv.Close(); err == nil {
		r.ids, err = r.awaitWhole(ctx)
	}
	var follower *consumer
	if err == nil {
		follower, err = r.startFeed(ctx)
	}
	defer follower.close()
	r.continuous = r.startContinuous(ctx)
	defer r.continuous.close()
	for err == nil && (r.schedule.rounds < minRounds || r.log.now() < r.opts.Duration) {
		err = r.playRound(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.continuous.finish(ctx); err != nil {
		return err
	}
	r.say("Reading back every group and every post.")
	if err := r.audit(ctx); err != nil {
		return err
	}
	return follower.finish(ctx)
}

// dial returns a new client, which the caller closes.
func (r *run) dial(ctx context.Context) (*client.Client, error) {
	return client.Dial(ctx, r.cluster.Addrs(), client.Options{})
}

func (r *run) say(format string, args ...any) {
	r.telling.Lock()
	defer r.telling.Unlock()
	fmt.Fprintf(r.opts.Story, format+"\n", args...)
}

// broke records a violation of a promise.
func (r *run) broke(promise *findings, format string, args ...any) {
	violation := fmt.Sprintf(format, args...)
	r.log.note("VIOLATION: %s", violation)
	if r.tally.add(promise, violation) {
		r.say("VIOLATION: %s", violation)
	}
}
