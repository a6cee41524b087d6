//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"testing"
	"time"
)

// The survivors have a bad block where a balance is. The other three have no later write than
// they do, so only that balance is a reason to keep their copies.
func TestNodesThatReturnWithAKeyThatARecoveryLostKeepAndReportIt(t *testing.T) {
	t.Parallel()
	c := newEstate(t, 5, 3)
	// A long random value has a block to itself, and compression leaves it as it is.
	var balance string
	for len(balance) < 64<<10 {
		balance += rand.Text()
	}
	check(t, c.connect(t).Put(c.ctx, raisedKey, []byte(balance)))
	// Followers apply a write only once a later entry tells them of its commit.
	must(c.runCLI("put", raisedKey+"/later", ""))(t)
	c.letFollowersHear(t)
	// A clean stop puts the keys in tables.
	for _, id := range c.IDs() {
		check(t, c.Stop(c.ctx, id))
	}
	for _, n := range c.Nodes[3:] {
		editFiles(t, n, "state/*.sst", []byte(balance[1000:1016]), func(data []byte, at int) []byte {
			clear(data[at : at+32])
			return data
		})
	}
	c.startAll(t, 4, 5)
	// The damage comes to light as the copies are read, and the command then asks again.
	c.within(t, time.Minute, func(context.Context) error {
		_, err := c.runCLI("recover", "--confirm", "--lost", c.lostIDs(t, 1, 2, 3))
		return err
	})
	c.expectRefused(t, "are lost", "get", raisedKey)

	c.startAll(t, 1, 2, 3)
	c.awaitKept(t, balance)
}
