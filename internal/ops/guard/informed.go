package guard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// ErrUninformed means that the node cannot tell whether its caller was revoked while it was away.
var ErrUninformed = errors.New("the node has yet to hear from the cluster which certificates are revoked")

// An admin waits for informedWithin, which lets a starting node try the placement range and then the other nodes.
const informedWithin, checkEvery = 4 * time.Second, 20 * time.Millisecond

// awaitInformed must come before the check of a certificate, for a call or page that needs the given role.
//
// A cluster that has lost its majority may never inform the node, and needs operators most. They can
// then use a node's certificate. That gives nothing away, since its holder could call as a peer.
func (g *Guard) awaitInformed(ctx context.Context, who *auth.Caller, least auth.Role) error {
	ctx, cancel := context.WithTimeout(ctx, informedWithin)
	defer cancel()
	for who.Has(least) == nil && who.Role != auth.Node && !g.informed() {
		if !system.Pause(ctx, checkEvery) {
			return fmt.Errorf("%w, so it takes only a node's: ask another node, or run the command on a node's machine with that node's --certs", ErrUninformed)
		}
	}
	return nil
}
