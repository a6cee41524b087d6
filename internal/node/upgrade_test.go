package node

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
)

// awaitVersion returns once every node that has not been decommissioned answers that the cluster is at v.
func awaitVersion(t *testing.T, at *testNode, v version.Cluster) {
	t.Helper()
	upgrades := api.NewUpgradeClient(at.conn())
	eventually(t, func() error {
		report, err := upgrades.Status(t.Context(), &api.UpgradeStatusRequest{})
		for _, n := range report.GetNodes() {
			if !n.Decommissioning && version.Cluster(n.GetStage().GetActive()) != v {
				return fmt.Errorf("want version %d, and the report is %v", v, report)
			}
		}
		return err
	})
}

func TestStoredClustersAreServedWholeBeforeAndAfterFinalizing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"crashed-1.zip", "crashed-2.zip", "stopped-2.zip"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := loadRecorded(t, filepath.Join("testdata", name))
			c.start()
			awaitVersion(t, c.nodes[0], version.V2)
			c.checkEveryReplica()

			upgrades := api.NewUpgradeClient(c.nodes[0].conn())
			eventually(t, func() error {
				report, err := upgrades.Finalize(t.Context(), &api.FinalizeRequest{})
				if err == nil && report.Version != uint32(version.Latest) {
					return fmt.Errorf("the upgrade is not final: %v", report)
				}
				return err
			})
			awaitVersion(t, c.nodes[0], version.Latest)
			c.checkEveryReplica()
			c.checkLedger()
			for _, n := range c.nodes {
				if mentions(n.logged(), "old_files=") == nil {
					t.Errorf("the node in %s set its files aside", n.cfg.Dir)
				}
			}
		})
	}
}

func TestANewClusterHasTheLatestVersionAndALoneNodeRemembersIt(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	awaitVersion(t, nodes[0], version.Latest)
	stopAll(nodes)
	nodes[0].start()
	upgrades := api.NewUpgradeClient(nodes[0].conn())
	var report *api.UpgradeReport
	eventually(t, func() (err error) {
		report, err = upgrades.Status(t.Context(), &api.UpgradeStatusRequest{})
		return err
	})
	if report.Version != uint32(version.Latest) || len(report.Blockers) > 0 {
		t.Errorf("with no majority, the node reports %v", report)
	}
}

// greetedListener takes the greeting off each connection between nodes.
type greetedListener struct{ net.Listener }

func (l greetedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	var head [3]byte
	if _, err := io.ReadFull(conn, head[:]); err == nil {
		_, _ = io.CopyN(io.Discard, conn, int64(head[2])) // gRPC meets the same error.
	}
	return conn, nil
}

// startFirstRelease answers every call with the refusal that a node of release 0.1 gives this program.
func startFirstRelease(t *testing.T) (addr string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Error(codes.FailedPrecondition, "this node speaks wire version 1, and the caller 3: run matching versions")
	}))
	go server.Serve(greetedListener{listener}) //nolint:errcheck // It fails only when it is stopped.
	t.Cleanup(server.Stop)
	return listener.Addr().String(), server.Stop
}

// contents returns every file under dir, by its path.
func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func TestADirectoryOfTheFirstReleaseIsLeftAloneUntilItCanTakePart(t *testing.T) {
	t.Parallel()
	c := loadCrashed(t)
	oldAddr, stopOld := startFirstRelease(t)
	first := c.nodes[0]
	before := contents(t, filepath.Dir(first.cfg.Dir))
	checkUnchanged := func(when string) {
		t.Helper()
		if !maps.Equal(contents(t, filepath.Dir(first.cfg.Dir)), before) {
			t.Fatalf("a directory was changed %s", when)
		}
	}

	first.start()
	first.awaitPage("/readyz", "no other node of this release answers")
	first.stop()
	checkUnchanged("while its node was alone")

	for _, n := range c.nodes {
		n.cfg.Join = []string{first.cfg.Addr, oldAddr}
		n.start()
	}
	for _, n := range c.nodes {
		n.awaitPage("/readyz", oldAddr+" still runs release 0.1")
	}
	checkUnchanged("while a peer ran the first release")

	stopOld()
	for _, n := range c.nodes {
		n.awaitPage("/readyz", "200 OK")
	}
}

func TestAPausedPeerIsNotTakenForAStoppedOne(t *testing.T) {
	t.Parallel()
	c, paused := loadCrashed(t), value(net.Listen("tcp", "127.0.0.1:0"))
	defer paused.Close()
	dir := filepath.Dir(c.nodes[0].cfg.Dir)
	before := contents(t, dir)
	for _, n := range c.nodes[:2] {
		n.cfg.Join = []string{c.nodes[0].cfg.Addr, paused.Addr().String()}
		n.start()
	}
	for _, n := range c.nodes[:2] {
		n.awaitPage("/readyz", "may still run release 0.1")
	}
	if !maps.Equal(contents(t, dir), before) {
		t.Error("a directory was changed")
	}
}
