package transport

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

// acquainted returns two members at the given version that have each had a frame from the other.
func acquainted(t *testing.T, v version.Cluster) (low, high *member) {
	low, high = pair(t)
	for _, m := range []*member{low, high} {
		m.endpoint.opts.Version.Advance(version.Stage{Floor: v, Active: v})
	}
	low.Send(2, []byte("hello"))
	high.expect(t, []byte("hello"))
	high.Send(1, []byte("hello"))
	low.expect(t, []byte("hello"))
	return low, high
}

// sharesAt reports whether the member would then send on its peer's connection.
func (m *member) sharesAt(now time.Time) bool {
	s := m.senderFor(m.peer.Load().cfg.Node)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn != nil && s.shared(now) != nil
}

func TestTheHigherNodeSendsOnTheConnectionThatTheLowerDialled(t *testing.T) {
	before := time.Now()
	low, high := acquainted(t, version.Oldest)
	if low.sharesAt(before) || !high.sharesAt(before) {
		t.Fatalf("the lower shares: %t, and the higher: %t", low.sharesAt(before), high.sharesAt(before))
	}
	for i := range 100 {
		low.Send(2, wire.Append(nil, i))
		high.expect(t, wire.Append(nil, i))
		high.Send(1, wire.Append(nil, i))
		low.expect(t, wire.Append(nil, i))
	}
}

func TestFramesLeaveASharedConnectionThatHasFallenQuiet(t *testing.T) {
	low, high := acquainted(t, version.Oldest)
	time.Sleep(silentAfter)
	if high.sharesAt(time.Now()) {
		t.Error("the connection may be dead, and is still used")
	}
	high.Send(1, []byte("again"))
	low.expect(t, []byte("again"))
}

func TestAFrameThatComesBackNeedsItsSendersOwnHandshake(t *testing.T) {
	low, high := pair(t)
	low.Send(2, []byte("hello"))
	high.expect(t, []byte("hello"))
	low.deliverReturned(destination{2, frameLane}, []byte("from a node whose disk may be old"))
	if len(low.frames) > 0 {
		t.Error("it was delivered")
	}
}
