package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/node/datadir"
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
			awaitVersion(t, c.nodes[0], version.Oldest)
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

func TestADirectoryThatCannotRollIsRefusedUnchangedAndIsKeptWhenItMigrates(t *testing.T) {
	t.Parallel()
	const old = "--migrate. If the cluster runs release 0.4"
	for name, advice := range map[string]string{
		"crashed-1": old, "stopped-2": old, "crashed-3": old, "unfinalized-4": old, "trusted-4": "without --trust-disk", "crashed-4": "",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := nodesIn(t, unzip(t, filepath.Join("testdata", name+".zip")))[0]
			if advice == "" {
				must(t, datadir.CheckRolling(vfs.Default, n.cfg.Dir))
				return
			}
			before := contents(t, n.cfg.Dir)
			if err := Run(t.Context(), n.cfg); err == nil || !strings.Contains(err.Error(), advice) || !maps.Equal(contents(t, n.cfg.Dir), before) {
				t.Fatalf("with no flag the node ended with %v, and must leave its directory unchanged", err)
			}

			var id datadir.Identity
			identity, err := datadir.Peek(vfs.Default, n.cfg.Dir, "identity")
			must(t, errors.Join(err, json.Unmarshal(identity, &id)))
			dir, err := datadir.Open(datadir.Options{FS: vfs.Default, Path: n.cfg.Dir, Region: id.Region, Migrate: true})
			must(t, err)
			must(t, errors.Join(dir.Close(), datadir.CheckRolling(vfs.Default, n.cfg.Dir)))
			kept := contents(t, filepath.Join(n.cfg.Dir, datadir.KeptName))
			for path, content := range before {
				name, _ := filepath.Rel(n.cfg.Dir, path)
				needed := name == "identity" || strings.HasPrefix(name, "log/") || strings.HasPrefix(name, "state/")
				if got, found := kept[filepath.Join(n.cfg.Dir, datadir.KeptName, name)]; needed && (!found || got != content) {
					t.Errorf("%s was not kept as it was", name)
				}
			}
		})
	}
}
