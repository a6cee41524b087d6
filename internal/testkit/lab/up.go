package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	// MinNodes has room for five replicas.
	MinNodes = 5
	// maxRanges keeps merchants' numbers within eight digits.
	maxRanges = 100_000_000 / MerchantsPerRange
)

// Options describe a lab. For one that exists, zero values keep what it has.
type Options struct {
	Dir           string
	Nodes, Ranges int
	// Zones, unless it is zero, deals each region's nodes of a new lab to that many zones in turn.
	Zones int
	// RTT defaults to DefaultRTT.
	RTT *RTT
	// Port defaults to DefaultPort.
	Port int
	// TLS gives a new lab certificates.
	TLS bool
	// Cores confines each node of a new lab to that many, as on a machine of its own.
	Cores int
	// SharedCores confines all the nodes of a new lab to the same few, so that the rest
	// of the machine can overload them.
	SharedCores int
	// StartFlags are added to every node's start command.
	StartFlags []string
	// Binary is the leasekeeper program. The default is the running one.
	Binary string
	// Programs gives some nodes another program, such as an earlier release, by its absolute path.
	Programs map[NodeID]string
	// Progress, if set, is told what Up is waiting for, many times a second.
	Progress func(string)
}

// Up makes the lab in opts.Dir, or starts the dead nodes of the one that is
// there. It returns once every range has a lease, at home unless a fault is set.
// If it fails, it kills the nodes that it started.
func Up(ctx context.Context, opts Options) (*Lab, error) {
	if opts.Dir == "" {
		return nil, errors.New("a lab needs a directory")
	}
	dir, err := filepath.Abs(opts.Dir)
	if err != nil {
		return nil, err
	}
	if opts.Binary == "" {
		if opts.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if opts.Progress == nil {
		opts.Progress = func(string) {}
	}
	l := &Lab{dir: dir}
	// Bad options must not leave a directory behind.
	if _, err := l.plan(opts); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	c, started, err := l.startDead(ctx, opts)
	if err != nil {
		return nil, err
	}
	watched, stop := watch(ctx, started)
	defer stop()
	if err := l.form(watched, c, opts.Progress); err != nil {
		return nil, errors.Join(err, kill(context.WithoutCancel(ctx), started))
	}
	return l, nil
}

// plan returns the cluster that opts ask for.
func (l *Lab) plan(opts Options) (*Cluster, error) {
	c, err := l.Cluster()
	if errors.Is(err, ErrNoLab) {
		c, err = l.planNew(opts)
	}
	if err != nil {
		return nil, err
	}
	// Fewer nodes are fine: the command that made the lab must work after an Add.
	if opts.Nodes > len(c.Nodes) || cmp.Or(opts.Ranges, c.Ranges) != c.Ranges || cmp.Or(opts.Port, c.Port) != c.Port {
		return nil, fmt.Errorf("%s holds a lab of %d nodes and %d ranges from port %d: leave those flags out to bring it back, or use another directory",
			l.dir, len(c.Nodes), c.Ranges, c.Port)
	}
	if cmp.Or(opts.Zones, c.Zones) != c.Zones {
		return nil, fmt.Errorf("%s holds a lab with %d zones in each region: leave --zones out to bring it back, or use another directory", l.dir, c.Zones)
	}
	if opts.TLS && c.Certs == "" {
		return nil, fmt.Errorf("%s holds a lab without TLS: use another directory", l.dir)
	}
	c.RTT = *cmp.Or(opts.RTT, &c.RTT)
	if opts.Programs != nil {
		c.Programs = opts.Programs
	}
	if opts.StartFlags != nil {
		c.StartFlags = opts.StartFlags
	}
	return c, nil
}

func (l *Lab) planNew(opts Options) (*Cluster, error) {
	c := &Cluster{Ranges: opts.Ranges, Merchants: opts.Ranges * MerchantsPerRange, RTT: DefaultRTT, Port: cmp.Or(opts.Port, DefaultPort)}
	c.Cores, c.SharedCores, c.Zones = opts.Cores, opts.SharedCores, opts.Zones
	switch {
	case c.Zones < 0:
		return nil, fmt.Errorf("--zones cannot be %d", c.Zones)
	case c.Cores > 0 && c.SharedCores > 0:
		return nil, errors.New("give nodes cores of their own or cores to share, not both")
	case opts.Nodes < MinNodes:
		return nil, fmt.Errorf("a new lab needs --nodes of at least %d, one for each replica of a range, not %d", MinNodes, opts.Nodes)
	case c.Ranges <= 0 || c.Ranges > maxRanges || c.Ranges%len(Regions) != 0:
		return nil, fmt.Errorf("a new lab needs --ranges to be a multiple of 3 from 3 to %d, a third for each region, not %d", maxRanges, c.Ranges)
	}
	if err := checkPortRange(c.Port, opts.Nodes); err != nil {
		return nil, err
	}
	if opts.TLS {
		c.Certs = filepath.Join(l.dir, certsDir)
	}
	for i := range opts.Nodes {
		l.appendNode(c, Regions[i%len(Regions)])
	}
	return c, nil
}

func (l *Lab) startDead(ctx context.Context, opts Options) (c *Cluster, dead []Node, err error) {
	lock, err := l.lock()
	if err != nil {
		return nil, nil, err
	}
	defer lock.Close()
	if c, err = l.plan(opts); err != nil {
		return nil, nil, err
	}
	_ = each(c.Nodes, func(n Node) error { return n.awaitIfDying(ctx) }) // One that does neither is left to run.
	for _, n := range c.Nodes {
		if _, state, err := n.Process(); err != nil {
			return nil, nil, err
		} else if state == Dead {
			dead = append(dead, n)
		}
	}
	if err := l.install(opts.Binary); err != nil {
		return nil, nil, fmt.Errorf("copying the program into the lab: %w", err)
	}
	if c.Certs != "" {
		if err := ensureCerts(c.Certs); err != nil {
			return nil, nil, err
		}
	}
	opts.Progress(fmt.Sprintf("starting %d nodes", len(dead)))
	return c, dead, l.start(ctx, c, dead)
}

// watch returns a context that ends, with the reason, when one of nodes does.
func watch(ctx context.Context, nodes []Node) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		cancel(poll(ctx, 250*time.Millisecond, func() (string, error) {
			for _, n := range nodes {
				if _, state, err := n.Process(); err == nil && state == Dead {
					return "", n.exitError()
				}
			}
			return "watching the nodes", nil
		}))
	}()
	return ctx, func() { cancel(nil) }
}
