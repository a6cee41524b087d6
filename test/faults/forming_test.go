//go:build faults

package faults

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// pairingBalancer passes connections to backends by a rule that keeps nodes apart, as a
// balancer that hashes its callers does: the first five only ever meet each other, and
// so do the rest. A peer's greeting names it, and clients get each half in turn.
func pairingBalancer(t *testing.T, backends []string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	half := len(backends) / 2
	go func() {
		for clients := 0; ; {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			opening := make([]byte, 64)
			n, _ := in.Read(opening) // A caller that sends nothing counts as a client.
			to := ""
			for i, addr := range backends {
				if strings.Contains(string(opening[:n]), addr) {
					to = backends[i/half*half]
				}
			}
			if to == "" {
				to, clients = backends[clients%2*half], clients+1
			}
			go relayTo(to, in, opening[:n])
		}
	}()
	return listener.Addr().String()
}

// relayTo ends both connections when either fails, which is all that a balancer does about errors.
func relayTo(addr string, in net.Conn, opening []byte) {
	defer in.Close()
	out, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	go func() {
		defer out.Close()
		_, _ = io.Copy(out, io.MultiReader(strings.NewReader(string(opening)), in))
	}()
	_, _ = io.Copy(in, out)
}

func TestInitThroughABalancerMakesOneClusterOrNone(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]int{"the balancer alone": 0, "the balancer and one node": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEstate(t, 5, 3) // It only starts the outsiders.
			c.killAll(t, c.IDs()...)
			all := make([]lab.OutsiderOptions, 10)
			for i := range all {
				all[i].Port = must(lab.FreePort(t.Context(), 1))(t)
			}
			balancer := pairingBalancer(t, addrsOf(all))
			for _, opts := range all {
				opts.Join = append([]string{balancer}, addrsOf(all)[:want]...)
				c.awaitOutput(t, c.startOutsider(t, opts).Node, "waiting for")
			}
			c.hold(t, time.Second)
			clusters := map[string]bool{}
			for range 3 {
				out, err := c.runCLI("init", "--addr", balancer, "--json")
				var made struct{ Cluster string }
				if err == nil {
					_, result, _ := strings.Cut(out, "{") // Progress comes first.
					check(t, json.Unmarshal([]byte("{"+result), &made))
					clusters[made.Cluster] = true
				} else if !strings.Contains(out, "may lead to several nodes") {
					t.Error(err)
				}
			}
			if len(clusters) != want {
				t.Errorf("there are %d clusters, want %d", len(clusters), want)
			}
		})
	}
}

func TestAWipedNodeDoesNotJoinTheClusterNextDoor(t *testing.T) {
	t.Parallel()
	c, neighbour := newEstate(t, 5, 3), newEstate(t, 5, 3)
	wiped := c.Nodes[0]
	restart := func(join ...string) *lab.Outsider {
		check(t, os.RemoveAll(wiped.Dir))
		return c.startOutsider(t, lab.OutsiderOptions{Dir: wiped.Dir, Port: c.Port, Region: wiped.Region, Join: join})
	}
	c.killAll(t, wiped.ID)
	misled := restart(neighbour.Nodes[0].Addr)
	c.awaitOutput(t, misled.Node, "of another cluster")
	misled.Kill()

	restart(neighbour.Nodes[0].Addr, c.Nodes[1].Addr)
	c.awaitCheck(t)
	if listed := must(neighbour.runCLI("node", "list"))(t); strings.Contains(listed, wiped.Addr) {
		t.Errorf("the neighbour has it:\n%s", listed)
	}
}
