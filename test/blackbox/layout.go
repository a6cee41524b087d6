package main

import (
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// layout is some ranges with their replicas. An empty one passes no check, since it is what a failed call gives.
type layout []*api.ReplicaView

// layout returns every range, as a live node reports them.
func (t *trial) layout(at labNode) (all layout) {
	for _, space := range []api.Space{api.Space_SPACE_USER, api.Space_SPACE_SYSTEM} {
		ranges, err := t.ranges(at, &api.RangesRequest{Space: space})
		if err != nil {
			log.Print("    listing ranges: ", err)
			return nil
		}
		all = append(all, ranges...)
	}
	return all
}

// layoutNow asks each node in turn, since one that has just restarted refuses while it
// loads its replicas. It does not wait for that one: late moves could finish meanwhile.
func (t *trial) layoutNow() layout {
	for _, n := range t.all() {
		if slices.Contains(t.failed, n) {
			continue
		}
		if all := t.layout(n); len(all) > 0 {
			return all
		}
	}
	return nil
}

func (l layout) where(keep func(*api.Range) bool) layout {
	return slices.DeleteFunc(slices.Clone(l), func(v *api.ReplicaView) bool { return !keep(v.Range) })
}

func (l layout) on(id uint32) layout {
	return l.where(func(r *api.Range) bool {
		return slices.ContainsFunc(r.Replicas, func(replica *api.Replica) bool { return replica.NodeId == id })
	})
}

// homeOf returns the region that the lab's policies give a user key, or "".
func homeOf(key string) string {
	if region, _, found := strings.Cut(key, "/"); found && slices.Contains(regions, region) {
		return region
	}
	return ""
}

// nearest gives a region's nearest other. It is set once, from the flags.
var nearest = nearestRegions(defaultRTT)

// nearestRegions leaves out a region whose two round trips are equal.
func nearestRegions(rtt string) map[string]string {
	var eastCentral, eastWest, centralWest float64
	_, _ = fmt.Sscanf(rtt, "%g,%g,%g", &eastCentral, &eastWest, &centralWest) // "0" leaves all three equal.
	found := map[string]string{}
	choose := func(region, a, b string, toA, toB float64) {
		if toA < toB {
			found[region] = a
		} else if toB < toA {
			found[region] = b
		}
	}
	choose("east", "central", "west", eastCentral, eastWest)
	choose("central", "east", "west", eastCentral, centralWest)
	choose("west", "east", "central", eastWest, centralWest)
	return found
}

func isMisplaced(r *api.Range) bool {
	voters := map[string]int{}
	for _, replica := range r.Replicas {
		if replica.Role == api.Role_ROLE_VOTER {
			voters[replica.Region]++
		}
	}
	if home := homeOf(string(r.Start)); home != "" && r.Space == api.Space_SPACE_USER {
		if near, known := nearest[home]; voters[home] != 2 || known && voters[near] != 2 {
			return true
		}
	}
	return !slices.Equal(slices.Sorted(maps.Values(voters)), []int{1, 2, 2})
}

func (t *trial) awaitSpread() {
	var all layout
	await(t.ctx, time.Minute, func() bool { all = t.layout(1); return len(all) > 0 && len(all.where(isMisplaced)) == 0 })
	all.checkSpread(t.run.placed)
}

func (l layout) checkSpread(p *promise) {
	wrong := l.where(isMisplaced)
	p.check(len(l) > 0 && len(wrong) == 0, func() string { return fmt.Sprintf("%d of %d ranges are misplaced: %v", len(wrong), len(l), wrong) })
}

func (l layout) checkWithout(p *promise, id uint32) {
	left := l.on(id)
	p.check(len(l) > 0 && len(left) == 0, func() string { return fmt.Sprintf("node %d is in %d of %d ranges: %v", id, len(left), len(l), left) })
}

// checkKeeps wants a node in every range that had it before, unless as a learner, which is dropped sooner.
func (l layout) checkKeeps(p *promise, before layout, id uint32) {
	lost := before.on(id).where(func(old *api.Range) bool {
		learner := slices.ContainsFunc(old.Replicas, func(r *api.Replica) bool { return r.NodeId == id && r.Role == api.Role_ROLE_LEARNER })
		return !learner && !slices.ContainsFunc(l.on(id), func(v *api.ReplicaView) bool { return v.Range.Id == old.Id })
	})
	p.check(len(before) > 0 && len(lost) == 0, func() string { return fmt.Sprintf("node %d has left %d ranges: %v", id, len(lost), lost) })
}

// checkSplit takes the pieces of a busy range.
func (l layout) checkSplit(p *promise) {
	cut := l.where(func(r *api.Range) bool { _, inside, _ := strings.Cut(string(r.Start), "}"); return inside != "" })
	p.check(len(l) > 1 && len(cut) == 0, func() string { return fmt.Sprint("the busy range is now ", l) })
}
