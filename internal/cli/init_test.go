package cli

import (
	"context"
	"io"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func TestInitWaitsForANodeToListen(t *testing.T) {
	port, err := lab.FreePort(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	late := "127.0.0.1:" + strconv.Itoa(port)
	runSteps(t, step{args: "init --max-wait 1s --addr " + late, code: exitFailed, err: "no node answered in"})

	serveAiling(t)
	node := os.Getenv("LEASEKEEPER_ADDR")
	time.AfterFunc(300*time.Millisecond, func() {
		listener, err := net.Listen("tcp", late)
		if err != nil {
			t.Error(err)
			return
		}
		context.AfterFunc(t.Context(), func() { listener.Close() })
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go relay(in, node)
		}
	})
	// That it then waits for leases shows that the node has answered.
	runSteps(t, step{args: "init --max-wait 2s --addr " + late, code: exitFailed, err: "2 of 3 ranges have a lease"})
}

func relay(in net.Conn, to string) {
	defer in.Close()
	if out, err := net.Dial("tcp", to); err == nil {
		defer out.Close()
		go io.Copy(in, out) //nolint:errcheck // It ends when either is closed.
		_, _ = io.Copy(out, in)
	}
}
