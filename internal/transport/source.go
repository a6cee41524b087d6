package transport

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
)

var errSuperseded = status.Error(codes.Aborted, "a newer stream from the same node has taken over")

// peerServer passes what members send to the store.
type peerServer struct {
	peerpb.UnimplementedPeerServer
	store Receiver

	mu      sync.Mutex
	sources map[ranges.NodeID]*frameSource
}

// frameSource lets only a node's latest stream deliver. An older one can still have
// frames in flight, which would otherwise arrive after later ones.
type frameSource struct {
	// streams counts those that use it, under peerServer.mu. The last one removes it.
	streams int

	mu     sync.Mutex
	latest peerpb.Peer_StreamServer
}

// attach must be followed by detach.
func (p *peerServer) attach(from ranges.NodeID) *frameSource {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sources[from] == nil {
		p.sources[from] = new(frameSource)
	}
	p.sources[from].streams++
	return p.sources[from]
}

func (p *peerServer) detach(from ranges.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sources[from].streams--
	if p.sources[from].streams == 0 {
		delete(p.sources, from)
	}
}

func (p *peerServer) Stream(stream peerpb.Peer_StreamServer) error {
	h, err := readHandshake(stream.Context())
	if err != nil {
		return err
	}
	source := p.attach(h.from)
	defer p.detach(h.from)
	source.mu.Lock()
	source.latest = stream
	source.mu.Unlock()

	var batch peerpb.Frames
	for {
		clear(batch.Frames)
		batch.Frames = batch.Frames[:0]
		if err := stream.RecvMsg(&batch); err != nil {
			return err
		}
		source.mu.Lock()
		if source.latest != stream {
			source.mu.Unlock()
			return errSuperseded
		}
		for _, frame := range batch.Frames {
			p.store.Deliver(h.from, frame)
		}
		source.mu.Unlock()
	}
}
