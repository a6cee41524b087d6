package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	labNodes   = 7
	defaultRTT = "30,75,45"
)

// labRanges is set once, from the flags.
var labRanges = 30

var regions = []string{"east", "central", "west"}

// merchant returns the key group of a lab's nth merchant in a region.
func merchant(region, n int) string {
	return fmt.Sprintf("%s/{%08d}/", regions[region], merchantNumber(region, n))
}

func merchantNumber(region, n int) int { return region*labRanges/3*75 + n }

// labNode is a node's number in the lab, from 1. Its ID in the cluster may differ.
type labNode int

func (n labNode) String() string { return strconv.Itoa(int(n)) }

func (n labNode) region() string {
	if n == guest {
		return "west"
	}
	return regions[int(n-1)%len(regions)]
}

type member struct {
	ID                 labNode
	Region, Addr, HTTP string
	PID                int
}

// lab drives the program as an operator would.
type lab struct {
	binary, dir string
	cpus        string   // If set, the nodes run on these only.
	smallDisks  bool     // Each node has a file system of its own.
	nodes       []member // As they first started: all but PID stays true.
}

func (l *lab) up(port int, rtt string, startFlags ...string) (err error) {
	out, code := l.command(append([]string{"lab", "up", "--dir", l.labDir(), "--nodes", strconv.Itoa(labNodes), "--ranges", strconv.Itoa(labRanges),
		"--port", strconv.Itoa(port), "--rtt", rtt, "--"}, startFlags...)...)
	if code != 0 {
		return fmt.Errorf("lab up: %s", out)
	}
	l.nodes, err = l.members()
	return err
}

func (l *lab) labDir() string { return filepath.Join(l.dir, "lab") }

func (l *lab) members() ([]member, error) {
	text, err := os.ReadFile(filepath.Join(l.labDir(), "cluster.json"))
	if err != nil {
		return nil, err
	}
	var cluster struct{ Nodes []member }
	err = json.Unmarshal(text, &cluster)
	return cluster.Nodes, err
}

// command returns the exit code, with standard output and, on failure, standard error.
func (l *lab) command(args ...string) (string, int) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, l.binary, args...)
	if l.cpus != "" && args[0] == "lab" && (args[1] == "up" || args[1] == "start") {
		cmd = exec.CommandContext(ctx, "taskset", append([]string{"-c", l.cpus, l.binary}, args...)...)
	}
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return fmt.Sprint(string(out), stderr.String(), err), cmd.ProcessState.ExitCode()
	}
	return string(out), 0
}

// do runs a lab command.
func (l *lab) do(args ...string) error {
	if out, code := l.command(append(append([]string{"lab"}, args...), "--dir", l.labDir())...); code != 0 {
		return fmt.Errorf("lab %s: %s", strings.Join(args, " "), out)
	}
	return nil
}

// operate runs a command that talks to the cluster.
func (l *lab) operate(args ...string) (string, int) {
	return l.command(append(args, "--addr", l.addrs())...)
}

func (l *lab) addrs() string {
	var addrs []string
	for _, n := range l.nodes {
		addrs = append(addrs, n.Addr)
	}
	return strings.Join(addrs, ",")
}

func (l *lab) signal(n labNode, s syscall.Signal) error {
	pid, err := l.pid(n)
	if err != nil {
		return err
	}
	return syscall.Kill(pid, s)
}

func (l *lab) alive(n labNode) bool {
	_, err := l.pid(n)
	return err == nil
}

// pid finds a running node. A dead one's pid may be a stranger's by now, or a
// zombie's, which has no command line.
func (l *lab) pid(n labNode) (int, error) {
	nodes, err := l.members()
	if err != nil {
		return 0, err
	}
	pid := nodes[n-1].PID
	if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); !bytes.Contains(line, []byte(l.labDir())) {
		return 0, fmt.Errorf("n%d is not running", n)
	}
	return pid, nil
}

func (l *lab) checkLogs(p *promise) {
	nodes, err := l.members()
	p.check(err == nil, func() string { return err.Error() })
	for _, n := range nodes {
		text, err := os.ReadFile(filepath.Join(l.labDir(), fmt.Sprintf("n%d.log", n.ID)))
		at := max(bytes.Index(text, []byte("panic:")), bytes.Index(text, []byte("fatal error:")))
		p.check(err == nil && at < 0, func() string { return fmt.Sprintf("node %d: %v %s", n.ID, err, text[max(at, 0):]) })
	}
}

const spareNodes = 5

// spareAddr is past the lab's ports, the guest's included.
func (r *run) spareAddr(i int) string { return fmt.Sprint("127.0.0.1:", r.port+3*int(guest)+i) }

// startSpares starts nodes outside the lab, which wait for a cluster. Call stop even after an error.
func (r *run) startSpares(dirPrefix string, flags func(i int) []string) (addrs []string, stop func(), err error) {
	var nodes []*exec.Cmd
	stop = func() {
		for _, node := range nodes {
			_, _ = node.Process.Kill(), node.Wait()
		}
	}
	for i := range spareNodes {
		addrs = append(addrs, r.spareAddr(i))
	}
	for i, addr := range addrs {
		args := []string{"start", "--dir", fmt.Sprint(dirPrefix, "-n", i), "--addr", addr, "--join", strings.Join(addrs, ","), "--cache", "16MiB"}
		node := exec.Command(r.binary, append(args, flags(i)...)...)
		node.Env = append(os.Environ(), "RUNTIME_DIRECTORY="+filepath.Dir(dirPrefix))
		if err := node.Start(); err != nil {
			return nil, stop, err
		}
		nodes = append(nodes, node)
	}
	return addrs, stop, nil
}
