package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/cut"
)

const (
	// briefWait bounds each call that no write waits for, and that the backup can do
	// without. It allows for a new connection, with TLS.
	briefWait = time.Second
	// Each cut may delay writes, so after one that fails the next waits, for longer each time.
	firstCutPause, longestCutPause = 200 * time.Millisecond, 8 * time.Second
	// lateCuts is how many spoiled cuts are allowed once the time is up. One unlucky
	// failover should not end a backup that was only waiting to give up on other ranges.
	lateCuts = 3
	// maxNamedGaps keeps an error readable when thousands of ranges are down.
	maxNamedGaps = 50
)

// DownError means that some ranges could not be backed up, because no holder of their
// leases could be reached.
type DownError struct{ Gaps []Gap }

func (e *DownError) Error() string {
	return "these keys are in ranges that are down, or whose holders did not answer:\n" + ListGaps(e.Gaps)
}

// ListGaps returns an indented line for each of the first few gaps.
func ListGaps(gaps []Gap) string {
	var lines []string
	for _, gap := range gaps[:min(len(gaps), maxNamedGaps)] {
		lines = append(lines, "  "+gap.String())
	}
	if more := len(gaps) - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("  and %d more spans", more))
	}
	return strings.Join(lines, "\n")
}

// coordinator chooses instants.
type coordinator struct {
	*cluster
	progress *Progress
	// members has every address that any node has listed. One cut uses it at a time.
	members map[string]bool
	// digest is that of the latest list.
	digest uint64
}

func (c *coordinator) learn(members map[uint32]string) {
	for _, addr := range members {
		c.members[addr] = true
	}
	if len(members) > 0 {
		c.digest = digestOfMembers(members)
	}
}

// choose cuts until the marks cover every key, or for Patience. The caller releases the instant.
func (c *coordinator) choose(ctx context.Context) (*instant, error) {
	defer c.progress.Waiting.Store(nil)
	deadline, late := time.Now().Add(c.opts.Patience), 0
	for pause := firstCutPause; ; pause = min(2*pause, longestCutPause) {
		in, err := c.cut(ctx)
		if err == nil {
			err = in.awaitMarks(ctx)
		}
		if time.Now().After(deadline) {
			late++
		}
		gaps, down := errors.AsType[*DownError](err)
		if err == nil || down && late > 0 && c.opts.Partial && len(in.marks) > 0 {
			return in, nil
		}
		in.release(ctx)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case down && late > 0:
			return nil, err
		case late > lateCuts:
			return nil, fmt.Errorf("no instant could be chosen within %v: %w", c.opts.Patience, err)
		}
		why := err.Error()
		if down {
			why = fmt.Sprintf("no holder has answered for some keys, starting with %v", gaps.Gaps[0])
		}
		c.progress.Waiting.Store(&why)
		system.Pause(ctx, min(pause/2+rand.N(pause), max(time.Until(deadline), firstCutPause)))
	}
}

// cut runs the two rounds of package cut. The caller releases the instant even if it fails.
func (c *coordinator) cut(ctx context.Context) (*instant, error) {
	in := &instant{cluster: c.cluster, named: cut.Named{}, found: map[ranges.ID]*mark{}}
	// The first round connects. The second leaves out any node that is too slow to hold.
	answered, err := c.identify(ctx, slices.Collect(maps.Keys(c.members)), briefWait)
	if len(answered) > 0 {
		answered, err = c.identify(ctx, slices.Collect(maps.Keys(answered)), cut.MaxHold)
	}
	if len(answered) == 0 {
		return in, fmt.Errorf("no node answered within %v: %w", cut.MaxHold, err)
	}
	var latest cut.Epoch
	for _, s := range answered {
		if !in.named[s.process] {
			in.named[s.process], in.sources, latest = true, append(in.sources, s), max(latest, s.latest)
		}
	}
	in.epoch = cut.After(latest, rand.Uint32())

	err = in.everywhere(ctx, cut.MaxHold, func(ctx context.Context, s *source) error {
		_, err := s.Hold(ctx, &api.HoldRequest{
			Epoch: uint64(in.epoch), NodeId: uint32(s.process.Node), Process: uint64(s.process.Process), BytesPerSecond: c.opts.NodeBytesPerSecond,
		})
		return err
	})
	if err != nil {
		return in, fmt.Errorf("holding writes: %w", err)
	}
	in.at = time.Now().UTC()
	err = in.everywhere(ctx, briefWait, func(ctx context.Context, s *source) error {
		_, err := s.Resume(ctx, &api.ResumeRequest{Epoch: uint64(in.epoch)})
		return err
	})
	if err != nil {
		return in, fmt.Errorf("resuming writes: %w", err)
	}
	return in, nil
}

// identify returns the processes that answer in time, by address, and one of the failures.
func (c *coordinator) identify(ctx context.Context, addrs []string, within time.Duration) (map[string]*source, error) {
	ctx, cancel := context.WithTimeout(rpc.ForCluster(ctx, c.id), within)
	defer cancel()
	var (
		asking   errgroup.Group
		mu       sync.Mutex
		answered = map[string]*source{}
		req      = &api.IdentifyRequest{MembersDigest: c.digest}
	)
	for _, addr := range addrs {
		asking.Go(func() error {
			conn, err := c.conns.Conn(addr)
			if err != nil {
				return err
			}
			node := api.NewBackupClient(conn)
			resp, err := node.Identify(ctx, req)
			if err != nil {
				return fmt.Errorf("%s: %s", addr, status.Convert(err).Message())
			}
			mu.Lock()
			defer mu.Unlock()
			c.learn(resp.Members)
			answered[addr] = &source{
				BackupClient: node, addr: addr, latest: cut.Epoch(resp.Epoch),
				process: cut.Process{Node: ranges.NodeID(resp.NodeId), Process: ranges.ProcessID(resp.Process)},
			}
			return nil
		})
	}
	return answered, asking.Wait()
}
