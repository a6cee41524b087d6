//go:build faults

package faults

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// A listener that accepts nothing stands for a paused node, whose kernel still takes connections.
func TestANameWorksWhileItsFirstNodeIsPaused(t *testing.T) {
	if t.Parallel(); !inOwnNamespaces(t) {
		return
	}
	hosts := filepath.Join(t.TempDir(), "hosts")
	check(t, os.WriteFile(hosts, []byte("127.0.0.2 nodes.test\n127.0.0.1 nodes.test localhost\n"), 0o644))
	shell(t, "mount --bind %q /etc/hosts; ip link set lo up", hosts)
	c := newClusterOf(t, 5, steadyRanges)
	_, port, err := net.SplitHostPort(c.Nodes[0].Addr)
	check(t, err)
	defer must(net.Listen("tcp", "127.0.0.2:"+port))(t).Close()
	if first := must(net.DefaultResolver.LookupHost(c.ctx, "nodes.test"))(t)[0]; first != "127.0.0.2" {
		t.Fatalf("the name's first address is %s, so this shows nothing", first)
	}
	for _, command := range [][]string{{"put", "east/{k}", "v"}, {"node", "list"}} {
		if out, err := exec.CommandContext(c.ctx, binary, append(command, "--addr", "nodes.test:"+port)...).CombinedOutput(); err != nil {
			t.Errorf("leasekeeper %v: %v\n%s", command, err, out)
		}
	}
}
