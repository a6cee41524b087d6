package node

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestANodeThatCannotRecordAChangeRefusesItAndServesOtherRequests(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	// Once broken, the audit log's disk stalls until the channel is closed, and then fails.
	var broken atomic.Bool
	n, stall := s.nodes[1], make(chan struct{})
	n.stop()
	logDir := filepath.Join(n.cfg.Dir, auditDir)
	n.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !broken.Load() || !strings.HasPrefix(op.Path, logDir) {
			return nil
		}
		select {
		case <-stall:
		case <-ctx.Done():
		}
		return syscall.ENOSPC
	}))
	n.start()
	s.awaitReadiness(n, "200 OK")
	kv := value(client.Dial(ctx, []string{n.cfg.Addr}, client.Options{Certs: s.admin.dir}))
	defer kv.Close()
	broken.Store(true)

	conn := s.conn(s.admin.Dialing, 1)
	id := &api.RequestID{UnixMilli: time.Now().UnixMilli(), Nonce: make([]byte, 16)}
	wipe := &api.Request{Tag: 1, Forward: true, Unrouted: true, Id: id, Batch: &api.Batch{ThenOps: []*api.Op{
		{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte("a"), End: []byte("z")}}},
	}}}
	read := &api.Request{Tag: 2, Forward: true, Unrouted: true, Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}}}}
	stream := value(api.NewKVClient(conn).Stream(ctx))
	value(0, stream.Send(&api.Requests{Requests: []*api.Request{wipe, read}}))
	next := func() *api.Response {
		for {
			if frame := value(stream.Recv()); len(frame.Responses) > 0 {
				return frame.Responses[0]
			}
		}
	}
	if got := next(); got.Tag != read.Tag {
		t.Fatalf("while the log is stalled, the first answer is %v", got)
	}
	value(0, kv.Put(ctx, "k", []byte("kept")))

	close(stall)
	_, err := api.NewAdminClient(conn).Split(ctx, &api.SplitRequest{Key: []byte("m")})
	for call, answer := range map[string]string{
		"a streamed delete": next().Error.GetMessage(),
		"a single delete":   value(api.NewKVClient(conn).Do(ctx, wipe)).Error.GetMessage(),
		"a split":           status.Convert(err).Message(),
	} {
		if !strings.Contains(answer, "cannot write its audit log") {
			t.Errorf("%s gave %q", call, answer)
		}
	}
	// The client turns to a node that can record the delete, and finds that the key was still there.
	if deleted := value(kv.DeleteRange(ctx, client.Span{Start: "a", End: "z"})); deleted != 1 {
		t.Errorf("the client deleted %d keys", deleted)
	}
}
