package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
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
		t.awaitShare()
		t.dismiss(map[labNode]uint32{guest: id}, func() {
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
		t.awaitShare()
		t.dismiss(map[labNode]uint32{guest: id}, func() { t.fail(guest); t.fault("power-loss", guest) })
	}},
	// A founder is decommissioned while it is dead, and other nodes fail in turn.
	{"retire-dead", false, func(t *trial) {
		t.victim = pick[labNode](t.random, 1, 4, 7) // Only east has a node to spare.
		id := t.clusterID(t.victim)
		t.fail(t.victim)
		t.fault("kill", t.victim)
		t.wait(2 * time.Second)
		t.dismiss(map[labNode]uint32{t.victim: id}, func() {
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
		if !t.run.checkFiveStay(code, out) {
			t.operate("node", "recommission", id)
		}
	}},
	// West is away for longer than --dead-after, and is then given up.
	{"retire-region", false, func(t *trial) {
		west := t.region(3)
		ids := map[labNode]uint32{}
		for _, n := range west {
			ids[n] = t.clusterID(n)
		}
		t.fail(west...)
		t.fault("power-loss", west...)
		t.wait(deadAfter + 8*time.Second)
		t.layout(2).checkSpread(t.run.stayed)
		t.dismiss(ids, func() {
			n := pick[labNode](t.random, 1, 4, 7)
			t.kill("power-loss", n)
			t.wait(3 * time.Second)
			t.revive()
			t.fail(west...)
			t.confirmIfAsked()
		})
		t.dead = append(t.dead, west...)
	}},
	// The node that has to take a dead one's replicas fails as that falls due.
	{"rebuild", false, func(t *trial) {
		t.victim = pick[labNode](t.random, 1, 4, 7)
		id, heir := t.clusterID(t.victim), t.neighbour()
		t.wait(reportEvery + time.Second) // A node that has only just started may not have reported yet.
		t.fail(t.victim)
		t.fault("kill", t.victim)
		t.wait(5 * time.Second) // A move that was under way may finish.
		before := t.layout(2)
		t.wait(deadAfter - reportEvery - 6*time.Second)
		t.layout(2).checkKeeps(t.run.stayed, before, id)
		t.wait(reportEvery + time.Second)
		t.waitUpTo(2 * time.Second)
		t.kill("power-loss", heir)
		t.wait(2 * time.Second)
		t.revive()
		t.fail(t.victim)
		var all layout
		await(t.ctx, 2*time.Minute, func() bool { all = t.layout(2); return len(all) > 0 && len(all.on(id)) == 0 })
		all.checkWithout(t.run.rebuilt, id)
		t.probeReplicas(heir)
		t.dead = append(t.dead, t.victim)
	}},
	{"load-split", false, func(t *trial) { t.splitByLoad() }},
}

// checkFiveStay takes the end of a decommission that would leave four live nodes.
func (p *promises) checkFiveStay(code int, out string) bool {
	return p.retired.check(code != 0, func() string { return "only four live nodes would be left: " + out })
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

func (t *trial) awaitShare() {
	var s share
	await(t.ctx, 2*time.Minute, func() bool {
		s.has = t.summary(guest).GetVitals().GetReplicas()
		s.most = max(t.summary(3).GetVitals().GetReplicas(), t.summary(6).GetVitals().GetReplicas())
		_, code := t.run.lab.operate("status", "--check")
		s.whole = code == 0
		return s.isFair()
	})
	log.Print("    ", s)
	t.run.grown.check(s.isFair(), s.String)
	t.probeReplicas(guest)
}

// share is the replicas of a new node, and of the fullest of its region.
type share struct {
	has, most uint64
	whole     bool
}

// isFair allows a margin beyond the manual's 4%, since the lab's counts are small and ranges keep splitting.
func (s share) isFair() bool { return s.whole && s.has > 0 && s.has+2+s.most/10 >= s.most }

func (s share) String() string {
	return fmt.Sprintf("the new node has %d replicas, and the fullest of its region %d; whole: %v", s.has, s.most, s.whole)
}

// dismiss decommissions nodes through a fault, and takes the command at its
// word: the disks are erased at once, and a whole region is lost besides.
func (t *trial) dismiss(ids map[labNode]uint32, meanwhile func()) {
	for _, id := range ids {
		t.operate("node", "decommission", fmt.Sprint(id), "--wait=false")
	}
	if !t.run.botch {
		t.waitUpTo(700 * time.Millisecond)
		meanwhile()
		for _, id := range ids {
			t.operate("node", "decommission", fmt.Sprint(id), "--max-wait", "2m")
		}
	}
	all := t.layoutNow()
	for n, id := range ids {
		all.checkWithout(t.run.retired, id)
		t.fail(n)
		t.lab("wipe", "--node", n.String())
	}
	t.kill("power-loss", t.region(2)...)
}

// ranges asks a node that the caller knows to be live.
func (t *trial) ranges(at labNode, req *api.RangesRequest) (all layout, err error) {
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
		t.transfer(n, &api.RangeRef{Key: []byte(group)}, id)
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

// deadAfter is --dead-after.
const deadAfter = 20 * time.Second

// reportEvery is how often a node reports that it is alive. Its silence counts from the last report.
const reportEvery = 5 * time.Second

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
	var pieces layout
	split := func() bool {
		pieces, _ = t.ranges(t.neighbour(), &api.RangesRequest{Start: []byte(prefix), End: []byte(after(prefix))})
		return len(pieces) > 1
	}
	start := now()
	await(t.ctx, time.Duration(9000+t.random.IntN(6000))*time.Millisecond, split)
	t.victim = t.holderOf(&hotGroup{group: prefix})
	t.kill("power-loss", t.victim)
	await(t.ctx, time.Minute, split)
	log.Printf("    %d ranges after %.1fs", len(pieces), (now() - start).Seconds())
	t.wait(2 * time.Second)
	stop()
	running.Wait()
	pieces.checkSplit(r.splitByLoad)
	r.lateAudits = append(r.lateAudits, func(ctx context.Context) {
		for _, s := range groups {
			s.audit(ctx, r)
		}
	})
}
