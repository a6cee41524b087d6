package router

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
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
