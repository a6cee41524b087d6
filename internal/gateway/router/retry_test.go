package router

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestARedirectAfterALongWaitIsFollowedWithNoPause(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.read("a")
		for range promptRetries + 4 {
			parked := n.expect("just after the redirect", "a")
			time.Sleep(silence - 10*time.Millisecond)
			n.answer(&api.Error{Code: api.Code_CODE_NOT_HOLDER, Holder: 1}, parked...)
		}
	})
}

func TestOnlyCallsToTheSystemRangesKeepALargeClustersPause(t *testing.T) {
	withScriptedNode(t, func(n *scriptedNode) {
		n.router.mu.Lock()
		n.router.cfg.SystemPause = func() time.Duration { return 2 * time.Second }
		n.router.learn(&ranges.Descriptor{ID: 2, Space: api.Space_SPACE_SYSTEM, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}})
		n.router.mu.Unlock()
		routine := readOf("system")
		routine.Space = api.Space_SPACE_SYSTEM
		n.start(time.Minute, routine)
		n.read("user")
		n.answer(&api.Error{Code: api.Code_CODE_UNAVAILABLE}, n.expect("at first", "system", "user")...)
		time.Sleep(900 * time.Millisecond)
		n.answer(nil, n.expect("within the pause", "user")...)
		time.Sleep(1200 * time.Millisecond)
		n.expect("after it", "system")
	})
}
