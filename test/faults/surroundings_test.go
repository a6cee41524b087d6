//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
)

// byHand is a node that a shell started, in place of one of the lab's.
type byHand struct {
	*exec.Cmd
	exited chan struct{}
}

// restartByHand runs a node of the lab again after the shell commands in setUp.
func (c estate) restartByHand(t *testing.T, index int, setUp string, edit func(*exec.Cmd)) byHand {
	n := c.Nodes[index]
	c.killAll(t, n.ID)
	cmd := exec.Command("bash", "-ec", setUp+`; exec "$@"`, "bash", binary, "start", "--dir", n.Dir, "--addr", n.Addr, "--http", n.HTTP,
		"--region", n.Region, "--join", strings.Join(c.Addrs(), ","), "--cache", "16MiB")
	cmd.Env = append(os.Environ(), "RUNTIME_DIRECTORY="+n.RuntimeDir())
	edit(cmd)
	check(t, cmd.Start())
	started := byHand{cmd, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // ProcessState has the outcome.
		close(started.exited)
	}()
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // It fails only if the process has ended.
		<-started.exited
	})
	return started
}

func (c estate) expectServing(t *testing.T, addr string, processes ...byHand) {
	t.Helper()
	c.within(t, 30*time.Second, func(context.Context) error {
		for _, p := range processes {
			select {
			case <-p.exited:
				t.Fatalf("a node ended: %v\n%v", p.ProcessState, p.Stderr)
			default:
			}
		}
		_, err := c.runCLI("put", "--addr", addr, "key", "value")
		return err
	})
}

func fullPipe(t *testing.T) *os.File {
	r, w, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { check(t, errors.Join(r.Close(), w.Close())) })
	check(t, w.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("filling a pipe: %v", err)
	}
	return w
}

func TestNodesOutliveTheirOutput(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	r, closed, err := os.Pipe()
	check(t, err)
	defer closed.Close()
	var processes []byHand
	for i, out := range []*os.File{closed, closed, fullPipe(t), closed} {
		processes = append(processes, c.restartByHand(t, i, "true", func(cmd *exec.Cmd) { cmd.Stdout, cmd.Stderr = out, out }))
	}
	c.expectServing(t, c.Nodes[0].Addr, processes...)
	check(t, r.Close())
	c.killAll(t, 5) // The others log that it has fallen silent.
	c.hold(t, 2*time.Second)
	c.expectServing(t, c.Nodes[0].Addr, processes...)
	for _, p := range processes {
		check(t, p.Process.Signal(syscall.SIGHUP))
	}
	c.hold(t, time.Second)
	c.expectServing(t, c.Nodes[2].Addr, processes...)

	failing := c.restartByHand(t, 4, "export LEASEKEEPER_ADVERTISE=0.0.0.0:1", func(cmd *exec.Cmd) { cmd.Stderr = fullPipe(t) })
	select {
	case <-failing.exited:
	case <-time.After(10 * time.Second):
		t.Error("a node that cannot start hangs on its full pipe, and so is never started again")
	}
}

func TestACrowdCannotUseUpANodesOpenFiles(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	var processes []byHand
	for i := range 3 {
		processes = append(processes, c.restartByHand(t, i, "ulimit -n 256", func(cmd *exec.Cmd) { cmd.Stderr = new(strings.Builder) }))
	}
	c.expectServing(t, c.Nodes[0].Addr, processes...)
	kv := c.connect(t)
	write := func(size int) {
		c.within(t, 30*time.Second, func(ctx context.Context) error {
			_, err := kv.Do(ctx, client.Batch{Then: []client.Op{client.Put("key", make([]byte, size))}})
			return err
		})
	}
	write(1)
	for _, n := range c.Nodes[:3] {
		for i := range 600 {
			conn := must(net.Dial("tcp", []string{n.Addr, n.Addr, n.HTTP}[i%3]))(t)
			defer conn.Close()
			if i%3 == 0 {
				_, _ = conn.Write([]byte("PRI")) // The node may have closed it already.
			}
		}
	}
	// This much fills a segment of the log, so each node must open another.
	for range 20 {
		write(1 << 20)
	}
	c.expectServing(t, c.Nodes[3].Addr, processes...)
}

// Limits on threads and rights do not bind root, so as root the node runs as another user.
func TestANodeFitsItsThreadsAndNeedNotListItsParent(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	n, setUp, edit := c.Nodes[0], "export GOMAXPROCS=64", func(cmd *exec.Cmd) { cmd.Stderr = new(strings.Builder) }
	c.killAll(t, n.ID)
	parent := filepath.Join(c.Dir(), "unlisted")
	check(t, errors.Join(os.Mkdir(parent, 0o700), os.Rename(n.Dir, filepath.Join(parent, "data"))))
	c.Nodes[0].Dir = filepath.Join(parent, "data")
	check(t, os.Rename(n.RuntimeDir(), c.Nodes[0].RuntimeDir()))
	if os.Getuid() == 0 {
		const unused = 61_234
		program := filepath.Join(parent, "leasekeeper")
		check(t, errors.Join(exec.Command("install", "-m", "755", binary, program).Run(), os.Chmod(c.Dir(), 0o711)))
		must(exec.Command("chown", "-R", fmt.Sprint(unused), c.Nodes[0].Dir, c.Nodes[0].RuntimeDir()).Output())(t)
		setUp += "; ulimit -u 40"
		edit = func(cmd *exec.Cmd) {
			cmd.Args[4], cmd.Dir, cmd.Stderr = program, "/", new(strings.Builder)
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unused, Gid: unused}}
		}
	}
	check(t, os.Chmod(parent, 0o111))
	t.Cleanup(func() { check(t, os.Chmod(parent, 0o700)) })
	confined := c.restartByHand(t, 0, setUp, edit)
	c.expectServing(t, n.Addr, confined)
	must(c.runCLI("workload", "ledger", "--addr", n.Addr, "--merchants", "225", "--duration", "3s", "--rate", "1000"))(t)
	c.expectServing(t, n.Addr, confined)
}
