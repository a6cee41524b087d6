package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// pollEvery is how often a wait for a process looks at it.
	pollEvery = 5 * time.Millisecond
	// processTimeout bounds each wait for a process to start, answer or end.
	processTimeout = 90 * time.Second

	// The nodes' caches share cacheBudget, within these limits for each.
	cacheBudget, minCache, maxCache = 2 << 30, 16 << 20, 128 << 20
	// minThreads keeps a node's loop running beside a busy worker.
	minThreads = 2
)

// State is what a node's process is doing.
type State string

// The states of a process.
const (
	Running State = "running"
	Paused  State = "paused"
	Dead    State = "dead"
)

func (n Node) lockFile() string { return n.Dir + ".lock" }

// Claim marks the calling process as the node's, until it ends or closes the
// result. The mark is a lock, which dies with its holder. So unlike a recorded
// pid it can never name a stranger, or a zombie.
func (n Node) Claim() (io.Closer, error) {
	f, err := os.OpenFile(n.lockFile(), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("node %d of the lab is already running: %w", n.ID, err), f.Close())
	}
	return f, nil
}

// Process returns the node's process and its state. The pid is 0 if it is dead.
func (n Node) Process() (pid int, state State, err error) {
	f, err := os.Open(n.lockFile())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, Dead, nil
	} else if err != nil {
		return 0, Dead, err
	}
	defer f.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_GETLK, &lock); err != nil {
		return 0, Dead, fmt.Errorf("reading the lock on %s: %w", f.Name(), err)
	}
	if lock.Type == syscall.F_UNLCK {
		return 0, Dead, nil
	}
	// To signal pid 0 would be to signal our own process group.
	if pid = int(lock.Pid); pid <= 0 {
		return 0, Dead, fmt.Errorf("node %d runs in another container: use the lab from there", n.ID)
	}
	if stat, err := statOf(pid); err == nil && stat.State == "T" {
		return pid, Paused, nil
	}
	return pid, Running, nil
}

func statOf(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

// signal does nothing to a dead node.
func (n Node) signal(sig syscall.Signal) error {
	pid, state, err := n.Process()
	if err != nil || state == Dead {
		return err
	}
	if err := syscall.Kill(pid, sig); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signalling node %d: %w", n.ID, err)
	}
	return nil
}

// await returns once the node's process is in one of the states.
func (n Node) await(ctx context.Context, want ...State) error {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	return poll(ctx, pollEvery, func() (string, error) {
		_, state, err := n.Process()
		if slices.Contains(want, state) {
			return "", err
		}
		return fmt.Sprintf("node %d is still %s", n.ID, state), err
	})
}

// awaitStill returns once the node is dead or all its threads have stopped. It is Paused as
// soon as its first thread has, but the others still finish the system calls that they are in.
func (n Node) awaitStill(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	return poll(ctx, pollEvery, func() (string, error) {
		pid, state, err := n.Process()
		if err != nil || state == Dead {
			return "", err
		}
		if !allStopped(pid) {
			return fmt.Sprintf("node %d has a thread that has not stopped", n.ID), nil
		}
		return "", nil
	})
}

func allStopped(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	return err == nil && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err != nil || stat.State != "T"
	})
}

// awaitIfDying returns once a running node has answered or ended, and with an error after dyingGrace.
// A process that has been killed keeps its lock while the kernel takes it apart.
func (n Node) awaitIfDying(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, dyingGrace)
	defer cancel()
	return poll(ctx, pollEvery, func() (string, error) {
		if _, state, err := n.Process(); err != nil || state != Running || n.get(ctx, "/livez", discard) == nil {
			return "", err
		}
		return fmt.Sprintf("node %d neither answers nor ends", n.ID), nil
	})
}

// poll calls check until it fails or has nothing left to wait for.
func poll(ctx context.Context, every time.Duration, check func() (waitingFor string, err error)) error {
	for {
		waitingFor, err := check()
		if err != nil || waitingFor == "" {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", waitingFor, context.Cause(ctx))
		case <-time.After(every):
		}
	}
}

// child is a node's process that this process started.
type child struct {
	Node
	process *os.Process
	exited  chan struct{}
}

// kill returns once the process has ended.
func (ch child) kill() {
	_ = ch.process.Kill() // It fails only if the process has ended already.
	<-ch.exited
}

// spawn starts a node's process, in a session of its own so that it outlives ours.
func (l *Lab) spawn(c *Cluster, n Node) (child, error) {
	cache := min(max(cacheBudget/len(c.Nodes), minCache), maxCache)
	args := slices.Concat([]string{
		cmp.Or(c.Programs[n.ID], l.Binary()), "start", "--lab", "--dir", n.Dir, "--addr", n.Addr, "--advertise", n.Addr, "--http", n.HTTP, "--region", n.Region,
		"--join", strings.Join(c.Addrs(), ","), "--cache", strconv.Itoa(cache>>20) + "MiB",
	}, c.StartFlags)
	if n.Zone != "" {
		args = append(args, "--zone", n.Zone)
	}
	machine, err := MachineCores()
	if err != nil {
		return child{}, err
	}
	// Twice the fair share, since load is never even.
	threads := strconv.Itoa(max(2*cmp.Or(c.SharedCores, machine)/len(c.Nodes), minThreads))
	if c.Cores > 0 {
		threads = ""
	}
	if count := cmp.Or(c.Cores, c.SharedCores); count > 0 {
		allowed, err := allowedCPUs()
		if err != nil {
			return child{}, err
		}
		args = slices.Concat([]string{"taskset", "-c", cpuList(allowed, (int(n.ID)-1)*c.Cores, count)}, args)
	}
	return launch(n, args, threads)
}

// launch runs a node's command, with its output added to its log.
func launch(n Node, args []string, threads string) (child, error) {
	log, err := os.OpenFile(n.Log(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return child{}, err
	}
	defer log.Close()
	if err := os.MkdirAll(n.RuntimeDir(), 0o700); err != nil {
		return child{}, err
	}

	cmd := exec.Command(args[0], args[1:]...)
	// Of two settings the later counts, so the caller's own GOMAXPROCS wins.
	cmd.Env = append([]string{"GOMAXPROCS=" + threads}, os.Environ()...)
	// It is set even if empty, so that the caller's own does not decide. As a flag it
	// would stop a program from before TLS, which the benchmarks compare with.
	cmd.Env = append(cmd.Env, "LEASEKEEPER_CERTS="+n.certs, "RUNTIME_DIRECTORY="+n.RuntimeDir())
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return child{}, fmt.Errorf("starting node %d: %w", n.ID, err)
	}
	n.PID = cmd.Process.Pid
	started := child{n, cmd.Process, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // The node's log says more than its exit status.
		close(started.exited)
	}()
	return started, nil
}

// allowedCPUs returns those that this process may run on. taskset would let a node
// leave them.
func allowedCPUs() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

// cpuList names count of the allowed CPUs, going round from the one at first.
func cpuList(allowed []uint64, first, count int) string {
	names := make([]string, count)
	for i := range names {
		names[i] = strconv.FormatUint(allowed[(first+i)%len(allowed)], 10)
	}
	return strings.Join(names, ",")
}

// awaitUp returns once the process answers, or has paused itself as told.
func (ch child) awaitUp(ctx context.Context) error {
	return ch.awaitAnswer(ctx, func() (bool, error) {
		pid, state, err := ch.Process()
		return pid == ch.PID && (state == Paused || ch.get(ctx, "/livez", discard) == nil), err
	})
}

// awaitAnswer returns once answers reports true, or with an error if the process exits.
func (ch child) awaitAnswer(ctx context.Context, answers func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	return poll(ctx, 4*pollEvery, func() (string, error) {
		select {
		case <-ch.exited:
			return "", ch.exitError()
		default:
		}
		if up, err := answers(); up || err != nil {
			return "", err
		}
		return fmt.Sprintf("node %d does not answer: see %s", ch.ID, ch.Log()), nil
	})
}

// exitError says why a node ended, in its own last words.
func (n Node) exitError() error {
	log, err := n.Output()
	if err != nil {
		return fmt.Errorf("node %d has exited: %w", n.ID, err)
	}
	lines := strings.Split(strings.TrimSpace(log), "\n")
	return fmt.Errorf("node %d has exited, and %s ends:\n  %s", n.ID, n.Log(), strings.Join(lines[max(0, len(lines)-3):], "\n  "))
}
