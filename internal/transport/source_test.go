package transport

import (
	"context"
	"errors"
	"io"
	"testing"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/peerpb"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// fedStream gives its server one frame for each that it is fed, and ends with its feed.
type fedStream struct {
	peerpb.Peer_StreamServer
	feed  chan []byte
	ended chan error
}

func (fedStream) Context() context.Context {
	md, _ := metadata.FromOutgoingContext(handshake{from: 1}.attach(context.Background()))
	return metadata.NewIncomingContext(context.Background(), md)
}

func (s fedStream) RecvMsg(m any) error {
	frame, open := <-s.feed
	if !open {
		return io.EOF
	}
	m.(*peerpb.Frames).Frames = [][]byte{frame}
	return nil
}

func TestOnlyTheLatestStreamDeliversAndTheLastLeavesNothing(t *testing.T) {
	store := &member{frames: make(chan []byte, 1)}
	p := &peerServer{store: store, sources: map[ranges.NodeID]*frameSource{}}
	open := func(frame string) fedStream {
		s := fedStream{feed: make(chan []byte), ended: make(chan error)}
		go func() { s.ended <- p.Stream(s) }()
		s.feed <- []byte(frame)
		store.expect(t, []byte(frame))
		return s
	}
	older, newer := open("older"), open("newer")
	close(newer.feed)
	if err := <-newer.ended; !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	older.feed <- []byte("late")
	if err := <-older.ended; !errors.Is(err, errSuperseded) || len(store.frames) > 0 {
		t.Errorf("the older stream ended with %v, and delivered %d frames", err, len(store.frames))
	}
	if len(p.sources) > 0 {
		t.Error("a node with no stream is remembered")
	}
}
