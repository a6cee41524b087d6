package cli

import (
	"context"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func TestInitWaitsForANodeToListen(t *testing.T) {
	port, err := lab.FreePort(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	late := "127.0.0.1:" + strconv.Itoa(port)
	runSteps(t, step{args: "init --max-wait 1s --addr " + late, code: exitFailed, err: "no node answered in"})

	node := serveNode(t, func(s *grpc.Server, _ string) { api.RegisterAdminServer(s, &leased{}) })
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
	if out := outputOf(t, "init --max-wait 1m --addr "+late); !strings.Contains(out, "exists already") {
		t.Errorf("init printed %q", out)
	}
}

func relay(in net.Conn, to string) {
	defer in.Close()
	if out, err := net.Dial("tcp", to); err == nil {
		defer out.Close()
		go io.Copy(in, out) //nolint:errcheck // It ends when either is closed.
		_, _ = io.Copy(out, in)
	}
}
