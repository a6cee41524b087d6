package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tallybrook.example/leasekeeper/api"
)

type traffic string

const (
	idle   traffic = "idle"
	loaded traffic = "loaded"
)

// rounds goes through every fault before it repeats any.
func (r *run) rounds(ctx context.Context, chosen []fault, random *rand.Rand) error {
	for i, end := 0, now()+r.duration; r.onePass && i < len(chosen) || !r.onePass && now() < end; i++ {
		if i%len(chosen) == 0 {
			random.Shuffle(len(chosen), func(a, b int) { chosen[a], chosen[b] = chosen[b], chosen[a] })
		}
		victim := labNode(1 + random.IntN(labNodes))
		if random.IntN(3) == 0 {
			victim = r.leases.systemHolder()
		}
		if err := r.round(ctx, chosen[i%len(chosen)], victim, random, loaded); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) round(ctx context.Context, f fault, victim labNode, random *rand.Rand, load traffic) error {
	t := &trial{run: r, ctx: ctx, victim: victim, random: random}
	what := fmt.Sprintf("%s of n%d", f.name, victim)
	log.Printf("%s, %s, at %.1fs", what, load, now().Seconds())
	if f.outage {
		r.client.outages.Add(1)
		defer r.client.outages.Add(1)
	}
	r.leases.takeGaps(now())
	cpu := readCPUTime()
	if random.IntN(2) == 0 {
		t.skewSome()
	}
	f.inject(t)
	t.wait(time.Duration(2000+random.IntN(1500)) * time.Millisecond)
	if !f.outage {
		// The heal must not be what ends a gap.
		await(ctx, 11*time.Second, func() bool { all, _ := r.leases.census(now() - 300*time.Millisecond); return all })
	}

	healed := now()
	t.heal()
	if t.err != nil {
		return t.err
	}
	await(ctx, 65*time.Second, func() bool {
		all, share := r.leases.census(max(healed, now()-300*time.Millisecond))
		return all && share >= 0.99
	})
	home := now() - healed
	r.home.within(home, time.Minute, what)
	err := r.awaitWhole(ctx)
	whole := now() - healed
	r.repaired.within(whole, 3*time.Minute, what)
	if err == nil {
		t.awaitSpread()
	}

	gap := r.leases.takeGaps(now())
	log.Printf("    longest gap: user %.2fs, system %.2fs; home in %.1fs; whole in %.1fs; load %s; CPUs %d%% busy",
		gap.user.Seconds(), gap.system.Seconds(), home.Seconds(), whole.Seconds(), loadAverage(), cpu.percentBusySince())
	if !f.outage {
		r.checkGaps(gap, load, what)
	}
	return err
}

func (p *promises) checkGaps(gap gaps, load traffic, what string) {
	user, system := p.busyUser, p.busySystem
	if load == idle {
		user, system = p.idleUser, p.idleSystem
	}
	user.within(gap.user, 10*time.Second, what)
	system.within(gap.system, 3*time.Second, what)
}

func (r *run) awaitWhole(ctx context.Context) error {
	var out string
	if !await(ctx, 3*time.Minute, func() bool {
		var code int
		out, code = r.lab.operate("status", "--check")
		return code == 0
	}) {
		return errors.Join(ctx.Err(), fmt.Errorf("the cluster is not whole:\n%s", out))
	}
	return nil
}

func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for end := now() + limit; now() < end && sleep(ctx, 100*time.Millisecond); {
		if done() {
			return true
		}
	}
	return false
}

// trial is one fault in progress. It collects errors, so that a fault reads as a list of steps.
type trial struct {
	run          *run
	ctx          context.Context
	victim       labNode
	random       *rand.Rand
	failed, dead []labNode
	mayExit      bool // The fault is cause enough for the victim to exit.
	err          error
}

func (t *trial) all() (nodes []labNode) {
	for _, n := range t.run.lab.nodes {
		nodes = append(nodes, n.ID)
	}
	return nodes
}

func (t *trial) others() []labNode {
	return slices.DeleteFunc(t.all(), func(n labNode) bool { return n == t.victim })
}

// neighbour is another node of the victim's region.
func (t *trial) neighbour() labNode {
	if t.victim+3 <= labNodes {
		return t.victim + 3
	}
	return t.victim - 3
}

// skewSome sets some clocks as far behind the others as the promises allow, until the next heal.
func (t *trial) skewSome() {
	nodes := t.all()
	t.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	behind := list(nodes[:1+t.random.IntN(len(nodes)-1)])
	log.Printf("    clocks are 250 ms behind on %s", behind)
	t.lab("fault", "skew", "--node", behind, "--by=-250ms")
}

func (t *trial) wait(d time.Duration) { sleep(t.ctx, d) }

func (t *trial) lab(args ...string) { t.err = errors.Join(t.err, t.run.lab.do(args...)) }

func (t *trial) fault(kind string, nodes ...labNode) { t.lab("fault", kind, "--node", list(nodes)) }

func (t *trial) signal(n labNode, s syscall.Signal) {
	t.err = errors.Join(t.err, t.run.lab.signal(n, s))
}

func (t *trial) operate(args ...string) { t.run.expect(0, "", args...) }

// fail stops counting the nodes' leases as serving anyone.
func (t *trial) fail(nodes ...labNode) {
	t.failed = append(t.failed, nodes...)
	t.run.leases.setFailed(t.failed...)
}

func (t *trial) kill(kind string, nodes ...labNode) {
	t.fail(nodes...)
	t.dead = append(t.dead, nodes...)
	t.fault(kind, nodes...)
}

func (t *trial) sigkill(n labNode) {
	t.fail(n)
	t.dead = append(t.dead, n)
	t.signal(n, syscall.SIGKILL)
	await(t.ctx, 10*time.Second, func() bool { return !t.run.lab.alive(n) })
}

func (t *trial) revive() {
	t.failed = nil
	t.run.leases.setFailed()
	for _, n := range t.dead {
		t.lab("start", "--node", n.String())
	}
	t.dead = nil
}

// confirmIfAsked follows a reboot beside two dead nodes, where the limits hold only if an operator
// runs the command that status gives.
func (t *trial) confirmIfAsked() {
	var status struct{ Waiting struct{ Command string } }
	asked := await(t.ctx, 2*time.Second, func() bool {
		out, _ := t.run.lab.operate("status", "--json")
		return json.Unmarshal([]byte(out), &status) == nil && status.Waiting.Command != ""
	})
	if asked {
		log.Print("    ", status.Waiting.Command)
		t.operate(strings.Fields(status.Waiting.Command)[1:]...)
	}
}

func (t *trial) heal() {
	for _, n := range t.all() {
		if slices.Contains(t.dead, n) {
			continue
		}
		alive := t.run.lab.alive(n)
		t.run.noPanic.check(alive || t.mayExit && n == t.victim, func() string { return fmt.Sprintf("n%d has exited", n) })
		if alive {
			t.signal(n, syscall.SIGCONT)
		} else {
			t.dead = append(t.dead, n)
		}
	}
	t.run.leases.setFailed()
	t.lab("heal")
	t.revive()
}

func (t *trial) probeHTTP() {
	for _, path := range []string{"/", "/livez", "/readyz", "/metrics", "/v1/leases", "/v1/leases?summary=1"} {
		resp, err := web.Get("http://" + t.run.lab.nodes[t.victim-1].HTTP + path)
		code := 0
		if err == nil {
			code = resp.StatusCode
			resp.Body.Close()
		}
		t.run.passive.check(err == nil && (code == http.StatusOK) == (path != "/readyz"), func() string { return fmt.Sprint(path, " gave ", code, err) })
	}
}

// probeMajority writes through every node while no majority can sync sooner than soonest.
func (t *trial) probeMajority(soonest time.Duration) {
	var writing sync.WaitGroup
	for _, n := range t.all() {
		for region := range regions {
			writing.Go(func() {
				start := now()
				resp := t.run.client.attempt(t.ctx, n, routed, t.run.client.write(batch(add(merchant(region, 100*int(n)+1)+"probe", 1))), soonest)
				took := now() - start
				t.run.majority.check(resp.Result == nil || took >= soonest, func() string { return fmt.Sprintf("acknowledged in %v: %v", took, resp) })
			})
		}
	}
	writing.Wait()
}

func (t *trial) probeDrain() {
	node := t.run.lab.nodes[t.victim-1]
	status, err := t.run.client.at(t.victim).admin.Status(t.ctx, &api.StatusRequest{})
	t.err = errors.Join(t.err, err)
	for _, n := range status.GetNodes() {
		if n.Node.Addr == node.Addr && n.Vitals != nil {
			id := fmt.Sprint(n.Node.Id)
			t.operate("node", "drain", id)
			t.fail(t.victim)
			t.wait(time.Second)
			t.run.commands.check(await(t.ctx, 5*time.Second, func() bool { all, _ := t.run.leases.census(now() - 300*time.Millisecond); return all }),
				func() string { return "node drain returned, and the other nodes do not hold every lease" })
			// The drain must outlast a restart.
			t.sigkill(t.victim)
			t.revive()
			t.wait(5 * time.Second)
			vitals := t.summary(t.victim).GetVitals()
			t.run.commands.check(vitals != nil && vitals.Leases == 0, func() string { return fmt.Sprint("drained and restarted: ", vitals) })
			t.operate("node", "undrain", id)
		}
	}
}

// meddle splits ranges and moves leases all through the faults. Either may be refused.
func meddle(ctx context.Context, r *run) func(context.Context) {
	random := r.random(1)
	var splits, transfers int
	var merges atomic.Int64
	var merging sync.WaitGroup
	defer merging.Wait()
	for i := range r.mergers {
		merging.Go(func() { merges.Add(int64(splitAndMerge(ctx, r, -1-i))) })
	}
	for sleep(ctx, 1500*time.Millisecond) {
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		admin := r.client.at(anyNode()).admin
		// The workloads' merchants are multiples of 10, so these cut on both sides of them.
		group := merchant(random.IntN(3), random.IntN(workloadMerchants)*10+random.IntN(2))
		key := pick(random, group[:len(group)-1], spanGroup(random.IntN(spanOwners), random.IntN(spanGroups)))
		if resp, err := admin.Split(call, &api.SplitRequest{Key: []byte(key)}); err == nil && !resp.Existed {
			splits++
		}
		if random.IntN(3) == 0 {
			if _, err := admin.Transfer(call, &api.TransferRequest{Range: &api.RangeRef{Key: []byte(group)}, To: uint32(anyNode())}); err == nil {
				transfers++
			}
		}
		cancel()
	}
	return func(context.Context) {
		log.Printf("%d splits, %d merges and %d lease transfers were made on request", splits, merges.Load(), transfers)
	}
}

// splitAndMerge cuts ranges at the workloads' merchants and joins them again, as fast as the cluster lets it.
func splitAndMerge(ctx context.Context, r *run, caller int) (merges int) {
	for random := r.random(caller); sleep(ctx, 100*time.Millisecond); {
		call, cancel := context.WithTimeout(ctx, 3*time.Second)
		admin := r.client.at(anyNode()).admin
		group := merchant(random.IntN(3), random.IntN(workloadMerchants)*10+random.IntN(2))
		key := []byte(pick(random, group[:len(group)-1], spanGroup(random.IntN(spanOwners), random.IntN(spanGroups))))
		if random.IntN(2) == 0 {
			_, _ = admin.Split(call, &api.SplitRequest{Key: key})
		} else if resp, _ := admin.Merge(call, &api.MergeRequest{Key: key}); resp.GetMergedId() != 0 {
			merges++
		}
		cancel()
	}
	return merges
}

// Each region's workloads use the merchants 0, 10, 20 and so on.
const (
	sequenceMerchants = 3
	bankMerchant      = 3
	modelMerchant     = 4
	blobMerchant      = 5
	markMerchant      = 6
	newcomerMerchant  = 7
	ledgerMerchant    = 8
	tickerMerchant    = 9
	tycoonMerchant    = 10
	workloadMerchants = 11
)
