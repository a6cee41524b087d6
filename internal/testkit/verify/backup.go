package verify

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/instant"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// copyTime is how long a backup is made to take. One that copied each range at another
// moment would pass if it were quick, and the round's other faults would miss it.
const copyTime = 4 * time.Second

// command runs the program against some nodes, as an operator would.
func (r *run) command(ctx context.Context, addrs []string, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	// An empty --certs keeps the environment from naming any.
	out, err := exec.CommandContext(ctx, r.lab.Binary(), append(args, "--addr", strings.Join(addrs, ","), "--certs=")...).CombinedOutput()
	r.log.note("leasekeeper %s: %s", strings.Join(args, " "), strings.TrimSpace(string(out)))
	if err != nil {
		return fmt.Errorf("leasekeeper %s: %w: %s", args[0], err, strings.TrimSpace(string(out)))
	}
	return nil
}

// backupEpisode takes a backup under traffic whose steps depend on each other across ranges.
// It then restores that into another cluster, which must be in a state that existed.
func backupEpisode(r *round, _ strike) episode {
	var (
		dir     = r.scratch("backup")
		traffic *instant.Traffic
		floor   instant.Floor
		rate    string
		began   time.Time
		failure error
	)
	take := func(ctx context.Context) error {
		floor, began = traffic.Floor(), time.Now()
		return errors.Join(os.RemoveAll(dir), r.command(ctx, r.cluster.Addrs(), "backup", dir, "--timeout=2s", "--parallel=2", rate))
	}
	return episode{
		prepare: func(ctx context.Context) (err error) {
			if traffic, err = r.startInstantTraffic(ctx); err != nil {
				return err
			}
			// A first backup, at full speed, shows how much there is to copy.
			if err := r.command(ctx, r.cluster.Addrs(), "backup", dir); err != nil {
				return err
			}
			size, err := sizeOf(dir)
			rate = fmt.Sprintf("--rate=%dkB", 1+int64(float64(size)/copyTime.Seconds()/1000))
			return err
		},
		strike: func(ctx context.Context) error {
			r.background.Go(func() { failure = take(ctx) })
			return nil
		},
		judge: func(ctx context.Context) error {
			if failure != nil {
				if r.timed {
					r.broke(&r.tally.backups, "every range had a majority, and %v", failure)
				}
				if err := take(ctx); err != nil {
					return err
				}
			}
			traffic.Stop()
			kv, err := r.restore(ctx, dir)
			if err != nil {
				return err
			}
			defer kv.Close()
			return errors.Join(r.judgeRestored(traffic.Check(ctx, kv, floor)), r.checkBanks(ctx, kv, began), r.judgeRestoredTransactions(ctx, kv, began),
				r.judgeRestoredPeriods(ctx, kv, began))
		},
	}
}

func (r *round) judgeRestored(steps int64, err error) error {
	r.tally.restores, r.tally.restoredSteps = r.tally.restores+1, r.tally.restoredSteps+steps
	if errors.Is(err, instant.ErrNeverExisted) {
		r.broke(&r.tally.backups, "%v", err)
		return nil
	}
	return err
}

func (r *round) startInstantTraffic(ctx context.Context) (*instant.Traffic, error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	cfg := instant.Config{Dial: r.dial, Split: func(ctx context.Context, key string) error {
		_, err := api.NewAdminClient(r.conns[0]).Split(ctx, &api.SplitRequest{Key: []byte(key)})
		return err
	}}
	for _, region := range lab.Regions {
		// Each round's traffic starts on empty keys.
		cfg.Regions = append(cfg.Regions, fmt.Sprintf("%s/~%d", region, r.number))
	}
	traffic, err := instant.Start(ctx, cfg)
	if err == nil {
		r.cleanups = append(r.cleanups, func() error { traffic.Stop(); return nil })
	}
	return traffic, err
}

// restore returns a client of a new cluster that holds the backup.
func (r *round) restore(ctx context.Context, dir string) (*client.Client, error) {
	_, nodes, err := r.startOtherCluster(ctx, "restored")
	if err != nil {
		return nil, err
	}
	addrs := []string{nodes[0].Addr}
	if err := r.command(ctx, addrs, "restore", dir, fmt.Sprint("--nodes=", len(nodes))); err != nil {
		return nil, err
	}
	return client.Dial(ctx, addrs, client.Options{})
}

func sizeOf(dir string) (size int64, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	})
	return size, err
}
