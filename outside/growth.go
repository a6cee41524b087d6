package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"strings"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// guest is an eighth node, in west. It is gone again by the end of each fault.
const guest = labNode(labNodes + 1)

// reshaping faults strike while replicas are moving, or ranges splitting, of the cluster's own accord.
var reshaping = []fault{
	// A range may lose a region at any moment of a move.
	{"grow-lose-region", false, func(t *trial) {
		id := t.welcome()
		t.kill("power-loss", t.regionWithGuest(t.victim)...)
		t.wait(4 * time.Second)
		t.revive()
		t.awaitShare(id)
		t.dismiss(guest, id, func() {
			t.kill("power-loss", t.regionWithGuest(t.victim%3+1)...)
			t.wait(4 * time.Second)
			t.revive()
		})
	}},
	// The guest is cut off as it takes replicas, and dies for good as it gives them back.
	{"grow-lose-guest", false, func(t *trial) {
		id := t.welcome()
		t.fail(guest)
		t.fault("isolate", guest)
		t.sigkill(t.victim)
		t.wait(4 * time.Second)
		t.mend()
		t.revive()
		t.awaitShare(id)
		t.dismiss(guest, id, func() { t.fail(guest); t.fault("power-loss", guest) })
	}},
	// A founder is decommissioned while it is dead, and other nodes fail in turn.
	{"retire-dead", false, func(t *trial) {
		t.victim = pick[labNode](t.random, 1, 4, 7) // Only east has a node to spare.
		id := t.clusterID(t.victim)
		t.fail(t.victim)
		t.fault("kill", t.victim)
		t.wait(2 * time.Second)
		t.dismiss(t.victim, id, func() {
			n := pick(t.random, t.others()...)
			t.kill("power-loss", n)
			t.wait(3 * time.Second)
			t.revive()
			t.fail(t.victim)
		})
		t.dead = append(t.dead, t.victim)
	}},
	// The operator changes their mind while the node is paused, halfway out.
	{"retire-undone", false, func(t *trial) {
		t.victim = pick[labNode](t.random, 1, 4, 7)
		id := fmt.Sprint(t.clusterID(t.victim))
		t.operate("node", "decommission", id, "--wait=false")
		t.waitUpTo(time.Second)
		t.fail(t.victim)
		t.fault("pause", t.victim)
		t.wait(2 * time.Second)
		t.operate("node", "recommission", id)
		t.sigkill(t.neighbour())
	}},
	{"retire-too-many", false, func(t *trial) {
		id := fmt.Sprint(t.clusterID(1))
		t.kill("kill", t.region(3)...)
		t.wait(3 * time.Second)
		out, code := t.run.lab.operate("node", "decommission", id, "--wait=false")
		if !t.run.retired.check(code != 0, func() string { return "only four live nodes would be left: " + out }) {
			t.operate("node", "recommission", id)
		}
	}},
	{"load-split", false, func(t *trial) { t.splitByLoad() }},
}

func (t *trial) regionWithGuest(of labNode) []labNode {
	if t.run.lab.nodes[of-1].Region == "west" {
		return append(t.region(of), guest)
	}
	return t.region(of)
}

// welcome starts the guest on an empty directory, and returns its ID once it has a first replica.
func (t *trial) welcome() (id uint32) {
	if members, _ := t.run.lab.members(); len(members) >= int(guest) {
		t.lab("start", "--node", guest.String())
	} else {
		t.lab("add", "--region", "west")
		members, err := t.run.lab.members()
		if t.err = errors.Join(t.err, err); t.err != nil {
			return 0
		}
		t.run.leases.poll(t.ctx, members[guest-1:], t.run.lie)
		t.err = t.run.client.connect(members[guest-1])
	}
	joined := await(t.ctx, time.Minute, func() bool {
		n := t.summary(guest)
		id = n.GetNode().GetId()
		return n.GetVitals().GetReplicas() > 0
	})
	t.run.grown.check(joined, func() string { return "the new node has no replica after a minute" })
	return id
}

// awaitShare allows a margin beyond the manual's 4%, since the lab's counts are small and ranges keep splitting.
func (t *trial) awaitShare(id uint32) {
	var has, most uint64
	ok := await(t.ctx, 2*time.Minute, func() bool {
		has = t.summary(guest).GetVitals().GetReplicas()
		most = max(t.summary(3).GetVitals().GetReplicas(), t.summary(6).GetVitals().GetReplicas())
		_, code := t.run.lab.operate("status", "--check")
		return code == 0 && has+2+most/10 >= most
	})
	outcome := fmt.Sprintf("node %d has %d replicas, and the fullest of its region %d", id, has, most)
	log.Print("    ", outcome)
	t.run.grown.check(ok, func() string { return outcome })
	t.probeReplicas(guest)
}

// dismiss decommissions a node through a fault, and takes the command at its
// word: the disk is erased at once, and a whole region is lost besides.
func (t *trial) dismiss(n labNode, id uint32, meanwhile func()) {
	t.operate("node", "decommission", fmt.Sprint(id), "--wait=false")
	if !t.run.botch {
		t.waitUpTo(700 * time.Millisecond)
		meanwhile()
		t.operate("node", "decommission", fmt.Sprint(id), "--max-wait", "2m")
	}
	for _, space := range []api.Space{api.Space_SPACE_USER, api.Space_SPACE_SYSTEM} {
		left, err := t.ranges(2, &api.RangesRequest{Space: space, ReplicaOn: id})
		t.run.retired.check(err == nil && len(left) == 0, func() string { return fmt.Sprintf("node %d is still in %d ranges: %v %v", id, len(left), err, left) })
	}
	t.fail(n)
	t.lab("wipe", "--node", n.String())
	t.kill("power-loss", t.region(2)...)
}

// ranges asks a node that the caller knows to be live.
func (t *trial) ranges(at labNode, req *api.RangesRequest) (all []*api.ReplicaView, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, 10*time.Second)
	defer cancel()
	for {
		page, err := t.run.client.at(at).admin.Ranges(ctx, req)
		all = append(all, page.GetRanges()...)
		if req.Resume = page.GetResume(); len(req.Resume) == 0 {
			return all, err
		}
	}
}

// probeReplicas moves each sequence's lease to a node, and reads all its entries there.
// The last audit sees only one replica of five, and the traffic only the latest entry.
func (t *trial) probeReplicas(n labNode) {
	id := t.clusterID(n)
	var probing sync.WaitGroup
	for region := range regions {
		probing.Go(func() {
			for m := range sequenceMerchants {
				t.probeReplica(n, id, merchant(region, 10*m))
			}
		})
	}
	probing.Wait()
}

func (t *trial) probeReplica(n labNode, id uint32, group string) {
	if held, _ := t.ranges(n, &api.RangesRequest{Start: []byte(group), End: []byte(after(group)), ReplicaOn: id}); len(held) == 0 {
		return
	}
	// A node that has only just returned is refused the lease, and the keeper may soon move it on.
	await(t.ctx, 3*time.Second, func() bool {
		ctx, cancel := context.WithTimeout(t.ctx, 2*time.Second)
		defer cancel()
		_, _ = t.run.client.at(n).admin.Transfer(ctx, &api.TransferRequest{Range: &api.RangeRef{Key: []byte(group)}, To: id})
		resp := t.run.client.attempt(t.ctx, n, direct, read(get(group+"n"), scan(group+"e/", after(group+"e/"), false, 0)), 2*time.Second)
		if resp.Result != nil {
			checkComplete(t.run.complete, group, resp.Result)
		}
		return resp.Result != nil
	})
}

func checkComplete(p *promise, group string, result *api.BatchResult) {
	count := 0
	for _, kv := range result.Results[0].Kvs {
		count, _ = strconv.Atoi(string(kv.Value))
	}
	entries := result.Results[1]
	ok := len(entries.Kvs) == count || len(entries.Resume) > 0
	for i, kv := range entries.Kvs {
		ok = ok && string(kv.Key) == fmt.Sprintf("%se/%012d", group, i+1)
	}
	p.check(ok, func() string { return fmt.Sprintf("%s counts %d entries, and has %d", group, count, len(entries.Kvs)) })
}

// splitLoad is --split-load. The steady traffic reaches it only on single groups, which cannot split.
const splitLoad = 200

// splitByLoad gives eight new sequences a range, and twice the load at which it
// should split. They stay far too small to split by size. The holder loses
// power at about the moment when the split is due.
func (t *trial) splitByLoad() {
	r := t.run
	prefix := fmt.Sprintf("%s/load%d/", pick(t.random, regions...), len(r.lateAudits))
	t.operate("range", "split", prefix)
	t.operate("range", "split", after(prefix))
	groups := make([]*sequence, 8)
	if r.botch {
		groups = groups[:1]
	}
	ctx, stop := context.WithCancel(t.ctx)
	var running sync.WaitGroup
	for i := range groups {
		s, random := &sequence{Group: fmt.Sprintf("%s{%d}/", prefix, i)}, r.random(5000+10*len(r.lateAudits)+i)
		groups[i] = s
		running.Go(func() {
			for i := 0; sleep(ctx, 500*time.Millisecond); i++ {
				s.append(ctx, r, random, strconv.Itoa(i), true, &running)
			}
		})
		running.Go(func() {
			for sleep(ctx, 8*time.Second/(2*splitLoad)) {
				running.Go(func() { s.read(ctx, r, anyNode(), routed) })
			}
		})
	}
	var pieces []*api.ReplicaView
	split := func() bool {
		pieces, _ = t.ranges(t.neighbour(), &api.RangesRequest{Start: []byte(prefix), End: []byte(after(prefix))})
		return len(pieces) > 1
	}
	start := now()
	await(t.ctx, time.Duration(9000+t.random.IntN(6000))*time.Millisecond, split)
	t.victim = t.holderOf(&hotGroup{group: prefix})
	t.kill("power-loss", t.victim)
	ok := await(t.ctx, time.Minute, split)
	log.Printf("    %d ranges after %.1fs", len(pieces), (now() - start).Seconds())
	t.wait(2 * time.Second)
	stop()
	running.Wait()
	for _, piece := range pieces {
		_, inside, _ := strings.Cut(string(piece.Range.Start), "}")
		ok = ok && inside == ""
	}
	r.splitByLoad.check(ok, func() string { return fmt.Sprint(prefix, " is in ", pieces) })
	r.lateAudits = append(r.lateAudits, func(ctx context.Context) {
		for _, s := range groups {
			s.audit(ctx, r)
		}
	})
}
