package lab

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// OutsiderOptions describe an Outsider. Every field has a default.
type OutsiderOptions struct {
	// Dir is its data directory. The default is a new one inside the lab's.
	Dir string
	// Port is the first of its three ports, as from FreePort. The default is free ones.
	Port int
	// Addr is where its gRPC listens, in place of the first of its ports.
	Addr string
	// Region defaults to the lab's first.
	Region string
	// Advertise defaults to its own address.
	Advertise string
	// Join defaults to the lab's nodes.
	Join []string
	// Flags are added to its start command.
	Flags []string
}

// Outsider is a node process that runs the lab's program and is no part of the lab,
// such as a misconfigured newcomer or an old machine. No delay or fault reaches it, and
// Down leaves it running. Its Node has no ID, and Process does not know of it.
type Outsider struct {
	Node
	child child
}

// StartOutsider starts an Outsider, which is killed when ctx ends. It does not wait for
// the process to answer, since the process may rightly refuse to run.
func (l *Lab) StartOutsider(ctx context.Context, opts OutsiderOptions) (*Outsider, error) {
	c, err := l.Cluster()
	if err != nil {
		return nil, err
	}
	if opts.Port == 0 {
		if opts.Port, err = FreePort(ctx, 1); err != nil {
			return nil, err
		}
	}
	if opts.Dir == "" {
		if opts.Dir, err = os.MkdirTemp(l.dir, "outsider-"); err != nil {
			return nil, err
		}
	}
	if opts.Join == nil {
		opts.Join = c.Addrs()
	}
	n := nodeAt(opts.Port, 0)
	n.ID, n.Dir, n.Region, n.certs = 0, opts.Dir, cmp.Or(opts.Region, Regions[0]), c.Certs
	n.Addr = cmp.Or(opts.Addr, n.Addr)
	args := []string{
		l.Binary(), "start", "--dir", n.Dir, "--addr", n.Addr, "--advertise", cmp.Or(opts.Advertise, n.Addr), "--http", n.HTTP,
		"--region", n.Region, "--cache", fmt.Sprintf("%dMiB", minCache>>20),
	}
	if len(opts.Join) > 0 {
		args = append(args, "--join", strings.Join(opts.Join, ","))
	}
	started, err := launch(n, slices.Concat(args, opts.Flags), strconv.Itoa(minThreads))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, started.kill)
	return &Outsider{started.Node, started}, nil
}

// AwaitUp returns once the process answers, or with its last words if it exits.
func (o *Outsider) AwaitUp(ctx context.Context) error {
	return o.child.awaitAnswer(ctx, func() (bool, error) { return o.get(ctx, "/livez", discard) == nil, nil })
}

// Kill returns once the process has ended. It may be called more than once.
func (o *Outsider) Kill() { o.child.kill() }

// Stop sends the process SIGTERM, and returns once it has ended.
func (o *Outsider) Stop() error {
	if err := o.child.process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	<-o.child.exited
	return nil
}

// Exited is closed once the process has ended.
func (o *Outsider) Exited() <-chan struct{} { return o.child.exited }

// Output returns all that the node's processes have printed, over every start.
func (n Node) Output() (string, error) {
	log, err := os.ReadFile(n.Log())
	return string(log), err
}
