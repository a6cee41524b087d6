package backup

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// upgraded is a cluster that is being restored from the backup "id".
type upgraded struct {
	api.UnimplementedBackupServer
	final bool
}

func (c upgraded) Describe(context.Context, *api.DescribeRequest) (*api.DescribeResponse, error) {
	return &api.DescribeResponse{RestoredFrom: "id", Final: c.final}, nil
}

// readByRelease04 applies that release's check of a document.
func readByRelease04(t *testing.T, store objects.Store, name string) bool {
	content, err := objects.Get(t.Context(), store, name)
	if err != nil {
		t.Fatal(err)
	}
	return bytes.HasPrefix(content, []byte("leasekeeper backup 2 "))
}

func TestOnlyABackupFromBeforeTheUpgradeWasFinalCanGoToRelease04(t *testing.T) {
	for _, final := range []bool{false, true} {
		s, opts, ctx := newSketch(t), patient, t.Context()
		opts.Addrs = []string{serve(t, upgraded{final: final})}
		c := &coordinator{cluster: newCluster(opts)}
		defer c.conns.Close()
		folder, m := s.store.Folder(baseName(5)), &Manifest{ID: "id", Instant: time.Unix(1, 0), Pieces: []Piece{{}}}
		s.check(folder.Put(ctx, dataName(0), nil))
		s.check(c.addSettings(ctx, m))
		s.check(m.save(ctx, folder))
		if readByRelease04(t, folder, manifestName) == final {
			t.Errorf("with final %v, the manifest has the wrong format", final)
		}
		stored, err := loadManifest(ctx, folder)
		s.check(err)
		for _, target := range []bool{false, true} {
			opts.Addrs = []string{serve(t, upgraded{final: target})}
			v := &Verified{Manifest: stored}
			_, restoring := v.Restore(ctx, opts, new(Progress))
			r, refilling := v.newRefiller(ctx, opts, meter{})
			if refilling == nil {
				r.conns.Close()
			}
			for _, err := range []error{restoring, refilling} {
				if refused := final && !target; refused != (err != nil) || refused && !strings.Contains(err.Error(), "nodes of 0.4") {
					t.Errorf("from a cluster with final %v to one with %v, got %v", final, target, err)
				}
			}
		}
	}
}

func TestAContinuousBackupSaysOnceThatTheUpgradeHasBecomeFinal(t *testing.T) {
	s, opts, ctx := newSketch(t), patient, t.Context()
	for _, final := range []bool{false, true, true} {
		opts.Addrs = []string{serve(t, upgraded{final: final})}
		saver := &revokedSaver{follower: s.follower()}
		saver.cluster = newCluster(opts)
		defer saver.cluster.conns.Close()
		s.check(saver.save(ctx))
		s.check(saver.save(ctx))
		v, err := s.VerifyAt(ctx, time.Unix(80, 0), patient, new(Progress))
		s.check(err)
		if s.check(v.Close()); v.Final != final || v.LostRevocations {
			t.Errorf("with final %v, the backup is %+v", final, v)
		}
	}
	events, err := s.readCatalog(ctx)
	if s.check(err); len(events.revoked) != 1 || readByRelease04(t, s.events(), fmt.Sprintf(revokedFormat, 1)) {
		t.Errorf("the lists are %v, or release 0.4 would go on after reading them", events.revoked)
	}
}
