package store

import (
	"context"
	"testing"
	"time"
)

// The engine is closed once Run returns, and Pebble frees its memory under any reader.
func TestRunOutlastsAReadThatWaitsOnTheDisk(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	holder.add("k")
	c.must(holder.loop.Engine.Flush())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	reading, resume, stopped := make(chan struct{}), make(chan struct{}), make(chan error)
	holder.onRead.Store(new(func() {
		close(reading)
		<-resume
	}))
	go holder.get("k")
	<-reading
	go func() { stopped <- holder.Run(ctx) }()
	select {
	case err := <-stopped:
		t.Fatalf("Run returned %v while a read was in the engine", err)
	case <-time.After(100 * time.Millisecond):
	}
	close(resume)
	c.must(<-stopped)
}
