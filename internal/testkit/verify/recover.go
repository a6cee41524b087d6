package verify

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/bank"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// With nine nodes, the loss of three leaves some ranges their majorities.
	recoveredNodes, recoveredRanges = 9, 30
	// recoveredRate is of transfers and holds, and each stage of the traffic lasts for recoveredStage.
	recoveredRate, recoveredStage = 50, 2 * time.Second
)

// recoverEpisode uses a cluster of its own, since a recovery loses writes that the run's other checks rely on.
func recoverEpisode(r *round, _ strike) episode {
	return episode{judge: func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		port, err := lab.FreePort(ctx, recoveredNodes)
		if err != nil {
			return err
		}
		other, err := lab.Up(ctx, lab.Options{Dir: r.scratch("recovered"), Nodes: recoveredNodes, Ranges: recoveredRanges, RTT: &r.opts.RTT, Port: port, Binary: r.lab.Binary()})
		if err != nil {
			return err
		}
		mended, verdict := RecoverAmongTransfers(ctx, other, r.rand.Uint64())
		r.log.note("the recovery: %+v", mended)
		return errors.Join(r.judgeBank(verdict), other.Down(context.WithoutCancel(ctx)))
	}}
}

// RecoverAmongTransfers destroys a majority of some ranges while money moves, and has them rebuilt from replicas that are
// behind. The books must then be as bank.Mend requires, and new transfers must keep every promise. If not, the error is bank.ErrBroken.
func RecoverAmongTransfers(ctx context.Context, l *lab.Lab, seed uint64) (mended bank.Mended, _ error) {
	cluster, err := l.Cluster()
	if err != nil {
		return mended, err
	}
	kv, err := client.Dial(ctx, cluster.Addrs(), client.Options{})
	if err != nil {
		return mended, err
	}
	defer kv.Close()
	books, cfg := ledger.New(kv), bank.Config{Merchants: cluster.Merchants, Regions: lab.Regions[:], Rate: recoveredRate, Seed: seed}
	cfg.Refunders = []bank.Books{books}
	calling, giveUp := context.WithCancel(ctx)
	defer giveUp()
	before, err := bank.Start(calling, cfg, books)
	if err != nil {
		return mended, err
	}
	behind, err := loseMajority(ctx, l, cluster, before.Accounts()[0].String())
	giveUp() // Only the leaseholders can now finish what was open.
	if before.Stop(); err != nil {
		return mended, err
	}
	for _, id := range behind {
		if err := l.Start(ctx, id); err != nil {
			return mended, err
		}
	}
	if err := untilDone(ctx, func() error { return recoverAsAdvised(ctx, l, cluster) }); err != nil {
		return mended, err
	}
	if mended, err = before.Mend(ctx, kv, books); err != nil {
		return mended, err
	}

	cfg.Seed++
	after, err := bank.Start(ctx, cfg, books)
	if err != nil {
		return mended, err
	}
	sleep(ctx, recoveredStage)
	after.Stop()
	return mended, after.Settle(ctx, kv, books)
}

// loseMajority kills two replicas of key's range, which it returns, and a little later the other three.
func loseMajority(ctx context.Context, l *lab.Lab, cluster *lab.Cluster, key string) (behind []lab.NodeID, _ error) {
	conn, err := rpc.Dial(cluster.Nodes[0].Addr, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	page, err := api.NewKVClient(conn).Locate(ctx, &api.LocateRequest{Key: []byte(key), Limit: 1})
	if err != nil {
		return nil, err
	}
	var voters []lab.NodeID
	for _, node := range page.Nodes {
		if slices.ContainsFunc(page.Ranges[0].Range.Replicas, func(r *api.Replica) bool { return r.NodeId == node.Id }) {
			voters = append(voters, cluster.Nodes[slices.Index(cluster.Addrs(), node.Addr)].ID)
		}
	}
	for _, victims := range [][]lab.NodeID{voters[:spare], voters[spare:][:spare+1]} {
		sleep(ctx, recoveredStage)
		if err := l.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: victims}); err != nil {
			return nil, err
		}
	}
	return voters[:spare], nil
}

// threeLost finds the advice to give up three nodes. A plan that names more was made before the others were back.
var threeLost = regexp.MustCompile(`--lost (\d+,\d+,\d+) --confirm`)

func recoverAsAdvised(ctx context.Context, l *lab.Lab, cluster *lab.Cluster) error {
	args := []string{"recover", "--addr", strings.Join(cluster.Addrs(), ","), "--certs="}
	out, err := exec.CommandContext(ctx, l.Binary(), args...).CombinedOutput()
	lost := threeLost.FindSubmatch(out)
	if lost == nil {
		return errors.Join(fmt.Errorf("the plan of the recovery is: %s", out), err)
	}
	if out, err = exec.CommandContext(ctx, l.Binary(), append(args, "--confirm", "--lost", string(lost[1]))...).CombinedOutput(); err != nil {
		return fmt.Errorf("leasekeeper recover: %w: %s", err, out)
	}
	return nil
}

func untilDone(ctx context.Context, try func() error) (err error) {
	for err = try(); err != nil && sleep(ctx, time.Second); {
		err = try()
	}
	return err
}
