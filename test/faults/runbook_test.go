//go:build faults

package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// newcomer has a shell outside the checkout, and docs/operations.md.
type newcomer struct {
	t    *testing.T
	home string
	env  []string
}

func (u *newcomer) command(ctx context.Context, script string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "sh", "-ec", script)
	cmd.Dir, cmd.Env = u.home, append(os.Environ(), u.env...)
	return cmd
}

// run fails the test unless script succeeds and prints want.
func (u *newcomer) run(script, want string) {
	u.t.Helper()
	if out, err := u.command(suite, script).CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
		u.t.Fatalf("%s\ngave %v, want %q in:\n%s", script, err, want, out)
	}
}

// await repeats script until it succeeds.
func (u *newcomer) await(script string) {
	u.t.Helper()
	for deadline := time.Now().Add(settleTimeout); ; time.Sleep(200 * time.Millisecond) {
		out, err := u.command(suite, script).CombinedOutput()
		if err == nil {
			return
		}
		if time.Now().After(deadline) || suite.Err() != nil {
			u.t.Fatalf("%s\nstill gives %v:\n%s", script, err, out)
		}
	}
}

// service is a node that is set up as deploy/leasekeeper.service does it.
type service struct {
	*newcomer
	name, region, join string
	port               int
	process            *exec.Cmd
}

func (s *service) start() {
	s.process = s.command(context.Background(), "exec leasekeeper start 2>>"+s.name+".log")
	// On part of a machine, the node still has the threads that it would take on the whole.
	if machineCores > runtime.GOMAXPROCS(0) {
		s.process.Env = append(s.process.Env, fmt.Sprint("GOMAXPROCS=", machineCores))
	}
	s.process.Env = append(s.process.Env,
		"RUNTIME_DIRECTORY="+s.home, "LEASEKEEPER_DIR="+s.name, "LEASEKEEPER_CERTS=certs/"+s.name, "LEASEKEEPER_REGION="+s.region, "LEASEKEEPER_JOIN="+s.join,
		fmt.Sprint("LEASEKEEPER_ADDR=127.0.0.1:", s.port), fmt.Sprint("LEASEKEEPER_ADVERTISE=localhost:", s.port))
	check(s.t, s.process.Start())
}

func (s *service) stop(signal syscall.Signal) error {
	_ = s.process.Process.Signal(signal) // Wait reports a process that has gone.
	return s.process.Wait()
}

func (s *service) id() string {
	starts := regexp.MustCompile(`msg=started node=(\d+)`).FindAllSubmatch(must(os.ReadFile(filepath.Join(s.home, s.name+".log")))(s.t), -1)
	return string(starts[len(starts)-1][1])
}

// TestANewUserFollowsTheRunbook installs what is committed, not the working tree.
func TestANewUserFollowsTheRunbook(t *testing.T) {
	first := *port
	if first == 0 {
		first = must(lab.FreePort(t.Context(), 5))(t)
	}
	home, seeds := t.TempDir(), fmt.Sprintf("localhost:%d,localhost:%d,localhost:%d", first, first+1, first+2)
	u := &newcomer{t: t, home: home, env: []string{
		"URL=file://" + must(filepath.Abs("../.."))(t), "GOBIN=" + filepath.Join(home, "bin"),
		"PATH=" + filepath.Join(home, "bin") + ":" + os.Getenv("PATH"),
		// Building this test has fetched every module that is needed.
		"GOPROXY=off", "GOWORK=off",
		"LEASEKEEPER_ADDR=" + seeds, "LEASEKEEPER_CERTS=certs/admin",
	}}
	u.run(`git clone -q "$URL" leasekeeper; go -C leasekeeper install ./cmd/leasekeeper; leasekeeper version`, "leasekeeper")
	u.run(`mkdir app; cd app; cp ../leasekeeper/test/faults/testdata/app/main.go ../leasekeeper/go.sum .
		go mod init example.com/app
		go mod edit -require tallybrook.example/leasekeeper@v0.0.0 -replace tallybrook.example/leasekeeper=../leasekeeper
		go install -mod=mod .`, "")

	t.Log("bring-up")
	u.run(`leasekeeper cert create-ca --ca ca
		for n in n1 n2 n3 n4 n5; do leasekeeper cert create-node --ca ca --certs certs/$n localhost; done
		leasekeeper cert create-admin --ca ca --certs certs/admin --name alice
		leasekeeper cert create-client --ca ca --certs certs/app --name payments`, "payments")
	var services []*service
	for i := range 5 {
		s := &service{newcomer: u, name: fmt.Sprint("n", i+1), region: lab.Regions[i%3], join: seeds, port: first + i}
		s.start()
		t.Cleanup(func() {
			_ = s.stop(syscall.SIGKILL)
			if t.Failed() {
				t.Logf("%s", must(os.ReadFile(filepath.Join(home, s.name+".log")))(t))
			}
		})
		services = append(services, s)
	}
	u.await(`leasekeeper init --nodes 5`)
	u.await(`leasekeeper status --check`)
	u.run(`app certs/app sale-1 sale-2 sale-1`, "balance 200")
	u.run(`! leasekeeper node drain 1 --certs certs/app`, `"payments" has the role client`)
	u.run(`! leasekeeper get key --certs=`, "give --certs")

	t.Log("renewal")
	u.run(`leasekeeper cert renew --ca ca --certs certs/n1; leasekeeper cert list --certs certs/n1`, "localhost")
	u.await(`grep "reloaded the certificates" n1.log`)

	t.Log("rolling restart, in which the last node also changes its address and directory")
	for i, s := range services {
		u.await("leasekeeper node safe-to-stop " + s.id())
		check(t, s.stop(syscall.SIGTERM))
		if i == len(services)-1 {
			s.port++
			u.run(`mv n5 n5.old; cp -a n5.old n5`, "")
		}
		s.start()
		u.await(`leasekeeper status --check`)
	}
	u.await(`grep "proved the copied data directory current" n5.log`)
	u.await(fmt.Sprint("leasekeeper node list | grep localhost:", services[4].port))

	t.Log("a dead disk")
	dead := services[0]
	was := dead.id()
	_ = dead.stop(syscall.SIGKILL)
	u.run(`rm -r n1; app certs/app sale-3`, "balance 300")
	dead.start()
	u.await(`grep "msg=started node=6" n1.log && leasekeeper status --check`)
	t.Logf("node %s came back as node %s", was, dead.id())

	t.Log("a lost region")
	_, _ = services[0].stop(syscall.SIGKILL), services[3].stop(syscall.SIGKILL)
	u.run(`app certs/app sale-1 sale-4`, "balance 400")
}
