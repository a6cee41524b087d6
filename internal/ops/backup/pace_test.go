package backup

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// pacedNode reads its whole range at its pace before each answer, as a real one does.
type pacedNode struct {
	*pinnedNode
	pace *rate.Limiter
}

func (n pacedNode) read(ctx context.Context) error {
	_, err := pacedWriter{ctx, n.pace, io.Discard}.Write(make([]byte, n.piece.Size))
	return err
}

func (n pacedNode) Export(ctx context.Context, req *api.ExportRequest, _ ...grpc.CallOption) (api.Backup_ExportClient, error) {
	if err := n.read(ctx); err != nil {
		return nil, err
	}
	return n.pinnedNode.Export(ctx, req)
}

func (n pacedNode) Checksum(ctx context.Context, req *api.ExportRequest, _ ...grpc.CallOption) (api.Backup_ChecksumClient, error) {
	if err := n.read(ctx); err != nil {
		return nil, err
	}
	return n.pinnedNode.Checksum(ctx, req)
}

func TestEveryNodeSendsItsShareOfTheCopyAtOnce(t *testing.T) {
	const nodes, ranges, valueBytes, nodeRate = 5, 40, 250_000, 1 << 20
	pinned := pinValue(t, strings.Repeat("x", valueBytes))
	// A decoder has channels, and those that are made in a bubble cannot be used outside it.
	forgetDecoders := func() { decoders = sync.Pool{New: decoders.New} }
	forgetDecoders()
	defer forgetDecoders()

	synctest.Test(t, func(t *testing.T) {
		in := &instant{cluster: &cluster{opts: Options{Timeout: time.Minute, Patience: time.Minute}}}
		for range nodes {
			in.sources = append(in.sources, &source{BackupClient: pacedNode{pinned, newLimiter(nodeRate)}})
		}
		for range ranges {
			in.marks = append(in.marks, &mark{sources: in.sources})
		}
		files := &fileSet{ctx: t.Context(), store: storeAt(t, t.TempDir())}
		began := time.Now()
		if _, err := in.copyAll(t.Context(), files, newMeter(0, new(Progress))); err != nil {
			t.Fatal(err)
		}
		// One node sends each range, and a second reads it to confirm it.
		took, even := time.Since(began), 2*time.Second*ranges*valueBytes/nodeRate/nodes
		if took < even*9/10 || took > even*5/4 {
			t.Errorf("the copy took %v, and even shares take %v", took, even)
		}
	})
}
