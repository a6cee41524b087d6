package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// pinnedNode has one key, whose value passes its own checksum. With a code, it fails every call.
type pinnedNode struct {
	api.BackupClient
	code     codes.Code
	exported []byte
	piece    Piece
}

func pinValue(t *testing.T, value string, lost ...keys.Span) *pinnedNode {
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	w, n := engine.NewWriter(), new(pinnedNode)
	w.Put(api.Space_SPACE_USER, []byte("balance"), []byte(value), 1)
	var frame bytes.Buffer
	err = errors.Join(w.Commit(), compress(&frame, func(to io.Writer) error {
		_, err := engine.Export(&replica.State{Desc: &ranges.Descriptor{Space: api.Space_SPACE_USER}, Lost: keys.NewSet(lost...)}).WriteTo(to)
		return err
	}), engine.Close())
	if n.exported = frame.Bytes(); err == nil {
		n.piece, err = decodePiece(t.Context(), &frame, true, newMeter(0, new(Progress)), func(*api.KeyValue) error { return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	return n
}

// oneMessage is a stream that ends after its first message.
type oneMessage[T any] struct {
	grpc.ClientStream
	message *T
}

func (s *oneMessage[T]) Recv() (message *T, err error) {
	if message, s.message = s.message, nil; message == nil {
		err = io.EOF
	}
	return message, err
}

func (n *pinnedNode) Export(context.Context, *api.ExportRequest, ...grpc.CallOption) (api.Backup_ExportClient, error) {
	return &oneMessage[api.ExportResponse]{message: &api.ExportResponse{Data: n.exported}}, status.Error(n.code, "no")
}

func (n *pinnedNode) Checksum(context.Context, *api.ExportRequest, ...grpc.CallOption) (api.Backup_ChecksumClient, error) {
	sum := &api.ChecksumResponse{Done: true, Checksum: n.piece.Checksum, Size: n.piece.Size}
	return &oneMessage[api.ChecksumResponse]{message: sum}, status.Error(n.code, "no")
}

func TestABackupTakesOnlyWhatASecondReplicaConfirms(t *testing.T) {
	right, wrong := pinValue(t, "100"), pinValue(t, "900")
	damaged, restarted := &pinnedNode{code: codes.DataLoss}, &pinnedNode{code: codes.NotFound}
	for name, c := range map[string]struct {
		// The first is tried first.
		nodes []*pinnedNode
		fails bool
	}{
		"the source is wrong":           {nodes: []*pinnedNode{wrong, right, right}},
		"the second is wrong":           {nodes: []*pinnedNode{right, wrong, right}},
		"it is the only sound copy":     {nodes: []*pinnedNode{right, damaged}},
		"the only two differ":           {nodes: []*pinnedNode{right, wrong}, fails: true},
		"the other has lost its pin":    {nodes: []*pinnedNode{wrong, restarted}, fails: true},
		"the other does not answer":     {nodes: []*pinnedNode{wrong, {code: codes.Unavailable}}, fails: true},
		"one is wrong, one has no copy": {nodes: []*pinnedNode{wrong, damaged, right, right}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			in, m := &instant{cluster: &cluster{opts: Options{Timeout: time.Minute, Patience: time.Nanosecond}}}, new(mark)
			if !c.fails {
				in.opts.Patience = time.Minute
			}
			for _, n := range c.nodes {
				m.sources = append(m.sources, &source{BackupClient: n})
			}
			piece, err := in.copyRange(t.Context(), m, &dataFile{writer: new(memoryFile)}, newMeter(0, new(Progress)))
			if c.fails != errors.Is(err, errPinsLost) || !c.fails && piece.Checksum != right.piece.Checksum {
				t.Errorf("it took the copy with checksum %x, and the right one has %x: %v", piece.Checksum, right.piece.Checksum, err)
			}
		})
	}
}
