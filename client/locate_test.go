package client

import (
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestLocatorForgetsTheOldestAddressesButNeverASeed(t *testing.T) {
	l := &locator{seeds: 1, addrs: []string{"seed:1"}}
	for i := range maxLearned + 1 {
		l.update(nil, &api.LocateResponse{Nodes: []*api.NodeAddress{{Addr: fmt.Sprint("node:", i)}}})
	}
	l.update([]string{"node:0", "node:1"}, nil)
	if len(l.addrs) != 1+maxLearned || !slices.Equal(l.addrs[:2], []string{"seed:1", "node:2"}) || l.addrs[maxLearned] != "node:1" {
		t.Errorf("it knows %d addresses, from %q to %q", len(l.addrs), l.addrs[:2], l.addrs[len(l.addrs)-1])
	}
}
