package sim

import (
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// commands is the language of scripts. NODES is as in script.some, and GROUP is a
// key group such as east/{00}, or the range that has it.
var commands = map[string]func(s *script, args []string){
	// cluster [machines=N] [ranges=N, for each region] [log=ENTRIES] [ballast=yes] [busy=yes] [trust-disks=yes] [version=N] starts one, and lets it come to rest.
	"cluster": (*script).cluster,
	// name NAME holder GROUP, name NAME replica GROUP REGION or name NAME spare GROUP REGION.
	"name":    (*script).name,
	"advance": func(s *script, args []string) { s.advance(duration(args[0])) },

	// finalize NODES tells those nodes that the cluster has reached the latest version.
	"finalize": (*script).finalize,

	// hang-up NODE has its peers see its connections close. crash is that and kill, which alone is silent.
	// Faults take NODES, and last until lift, which ends the latest, or heal.
	"kill":           func(s *script, args []string) { s.kill(s.some(args[0])...) },
	"crash":          func(s *script, args []string) { s.crash(s.some(args[0])...) },
	"hang-up":        func(s *script, args []string) { s.one(args[0]).process.hangUp() },
	"cut-power":      func(s *script, args []string) { s.cutPower(s.some(args[0])...) },
	"reboot":         func(s *script, args []string) { s.reboot(s.some(args[0])...) },
	"pause":          func(s *script, args []string) { s.pause(false, s.some(args[0])...) },
	"freeze":         func(s *script, args []string) { s.pause(true, s.some(args[0])...) },
	"freeze-machine": func(s *script, args []string) { s.freezeMachine(s.some(args[0])...) },
	"drain":          func(s *script, args []string) { s.drain(s.some(args[0])...) },
	"stall":          func(s *script, args []string) { s.stall(wholeDisk, s.some(args[0])...) },
	"slow":           func(s *script, args []string) { s.slowDisk(duration(args[1]), s.some(args[0])...) },
	"slow-syncs":     func(s *script, args []string) { s.slowSyncs(duration(args[1]), s.some(args[0])...) },
	"slow-applies":   func(s *script, args []string) { s.slowApplies(duration(args[1]), s.some(args[0])...) },
	"starve":         func(s *script, args []string) { s.starve(duration(args[1]), s.some(args[0])...) },
	"skew":           func(s *script, args []string) { s.skewClock(duration(args[1]), s.some(args[0])...) },
	// These take NODES, one of -> <- <->, and NODES or "others".
	"cut":            func(s *script, args []string) { s.links(cut, args) },
	"delay":          func(s *script, args []string) { s.links(harm{delay: duration(args[3])}, args) },
	"jumble":         func(s *script, args []string) { s.links(harm{duplication: 0.5, jitter: duration(args[3])}, args) },
	"throttle":       func(s *script, args []string) { s.links(harm{perKilobyte: duration(args[3])}, args) },
	"drop-large":     func(s *script, args []string) { s.links(harm{maxFrame: number(args[3])}, args) },
	"lose-snapshots": (*script).loseSnapshotsOf,
	"lift":           func(s *script, _ []string) { s.lift(s.faults[len(s.faults)-1]) },
	"heal":           func(s *script, _ []string) { s.heal() },

	// start NODES ends a kill early.
	"start":      (*script).startNodes,
	"late-mount": func(s *script, args []string) { s.mountLate(s.some(args[0])...) },
	"wipe":       func(s *script, args []string) { s.one(args[0]).replace() },
	"backup":     func(s *script, args []string) { s.backup = s.one(args[0]).disk.synced() },
	// restore NODE copy, or restore NODE image.
	"restore": func(s *script, args []string) { s.one(args[0]).restore(s.backup, args[1] == "copy") },
	// confirm NODES is the operator's word for their disks. waiting GROUP says whom its range waits for.
	"confirm": (*script).confirm,
	"waiting": (*script).waiting,
	"epoch":   (*script).epoch,
	// kept NODE says whether it has installed a snapshot since it started, and how many copies it keeps as conflicts.
	"kept": (*script).kept,

	// These take NODES and a GROUP. damage is noticed at once, and spoil is not.
	"damage": (*script).damageOn,
	"spoil":  (*script).spoilOn,
	"copy":   (*script).copyOn,
	// compare GROUP has the holder compare the replicas' checksums.
	"compare": (*script).compare,

	// feed start|stop|resume is about a consumer. feed marks TIME says whether any come in that time, feed lag TIME
	// holds them to their promise for so long, and feed catch-up waits for them to pass every write.
	"feed":         (*script).feed,
	"drop-history": (*script).dropHistory,

	// traffic N sets the random operations a second.
	"traffic": (*script).traffic,
	// pay GROUP GROUP... starts a transaction that locks those groups, which the first one's holder drives. Its caller never retries.
	// unlocked within=TIME reads the others, and says whether all have answered by then.
	"pay":      (*script).pay,
	"unlocked": (*script).unlocked,
	// ledger N starts that many transfers and holds a second, through package ledger.
	"ledger": func(s *script, args []string) { s.ledgers.begin(number(args[0])) },
	// bank N sets the random transactions and other operations on accounts a second.
	"bank": func(s *script, args []string) { s.bank.begin(number(args[0]), 6) },
	// get GROUP and put GROUP VALUE retry, unless at=NODE makes one attempt there.
	// With wait=no, it is left to answers to wait. With stamp=no, a read has no stamp.
	"get":     func(s *script, args []string) { s.call(get, 0, args) },
	"put":     func(s *script, args []string) { s.call(put, int64(number(args[1])), args) },
	"answers": func(s *script, _ []string) { s.answers() },
	// read-all makes one attempt at each group's holder.
	"read-all": (*script).readAll,

	// crowd NODES leaves their machines no idle CPU. hammer GROUP[,GROUP] N TIME sends each group N reads a second, for so long.
	"crowd":  (*script).crowd,
	"hammer": (*script).hammer,
	// probe GROUP REGION sends reads and writes from there, until probed within=LIMIT judges their longest wait.
	"probe":  (*script).probe,
	"probed": (*script).probed,

	// routers [window=N] [beside=NODE] sends later traffic, gets and puts through real routers. It may cap
	// the nodes' spare windows, and have the clients of NODE's region suffer whatever NODE's links do.
	"routers": (*script).routers,
	// series get|add GROUP REGION [every=TIME] [burst=N] gives calls to that region's router. Every series
	// goes on until served within=LIMIT [requests-per-100=N] judges the longest wait, and the requests sent for 100 calls.
	"series": (*script).startSeries,
	"served": (*script).served,

	// queue-requests NODES NODE TIME has their routers report for so long that requests take 1 s to reach it.
	"queue-requests": (*script).queueRequests,

	// meddle splits|leases|replicas INTERVAL goes on until "meddle off".
	"meddle": (*script).meddle,
	// transfer GROUP NODE [wait=no]
	"transfer": (*script).transfer,
	"split":    (*script).split,
	// step GROUP add NODE, step GROUP swap NODE OUTGOING or step GROUP leave [wait=no].
	// Ranges are then left as the script has them, until it ends.
	"step": (*script).step,
	// await-snapshot GROUP NODE advances until one is on its way.
	"await-snapshot": (*script).awaitSnapshot,

	// recover [NODES] [within=TIME] waits until every range is served, by other nodes.
	"recover": (*script).recover,
	// outage NODE LENGTH within=LIMIT cuts a node off, and times the longest that any range is not served.
	"outage": (*script).outage,
	// watch [NODES] holds the other nodes to the limits on recovery from now on.
	"watch": func(s *script, args []string) { s.gaps.begin(s.failed(args)) },
	"home": func(s *script, _ []string) {
		s.insist(homeLimit, s.awayFromHome)
		s.say("every lease is at home")
	},
	"holder": (*script).holder,
	"leases": (*script).leasesAt,
	"status": (*script).status,
	// holders GROUP,GROUP... lists their holders, by name.
	"holders": (*script).holders,
	// clogged lists the nodes that take themselves to be.
	"clogged": (*script).clogged,
	// changes says whether any lease has been acquired since mark, and elections the
	// most that any range has had.
	"mark":      func(s *script, _ []string) { s.sequences, s.terms = s.sumSequences(), s.latestTerms() },
	"elections": (*script).elections,
	"changes":   (*script).changes,
}

// scriptWait bounds how long a command waits for an answer.
const scriptWait = 10 * time.Second

func (s *script) cluster(args []string) {
	s.found(layout{
		machines: number(setting(args, "machines", "6")), rangesPerRegion: number(setting(args, "ranges", "2")),
		systemRanges: 2, delay: 30 * time.Millisecond, logEntries: number(setting(args, "log", "2000")), busy: setting(args, "busy", "") == "yes",
		ballast: setting(args, "ballast", "") == "yes", trustDisks: setting(args, "trust-disks", "") == "yes", version: version.Cluster(number(setting(args, "version", "0"))),
	})
	s.advance(15*time.Second + s.between(0, 5*time.Second))
	s.insist(homeLimit, s.awayFromHome)
}

func (s *script) finalize(args []string) {
	for _, m := range s.some(args[0]) {
		m.finalize()
	}
}

func (s *script) name(args []string) {
	g := groupNamed(args[2])
	if args[1] == "holder" {
		s.names[args[0]] = s.leases.holder(g).machine
		return
	}
	for _, m := range s.inRegion(regionNamed(args[3])) {
		if _, member := s.operator.rangeOf(g).On(m.node); member == (args[1] == "replica") && s.nameOf(m) == args[3] {
			s.names[args[0]] = m
			return
		}
	}
	violated(0, "no node without a name fits %v", args)
}

func (s *script) links(h harm, args []string) {
	these := s.some(args[0])
	those := s.allBut(these)
	if args[2] != "others" {
		those = s.some(args[2])
	}
	s.impair(h, map[string]direction{"->": outbound, "<-": inbound, "<->": bothWays}[args[1]], these, those)
}

func (s *script) traffic(args []string) {
	s.clients.end()
	if number(args[0]) > 0 {
		s.clients.begin(number(args[0]))
	}
}

func (s *script) call(v verb, argument int64, args []string) {
	c := s.clients.newCall(groupNamed(args[0]), v, argument)
	s.sent, c.unstamped = append(s.sent, c), setting(args, "stamp", "") == "no"
	if at := setting(args, "at", ""); at != "" {
		c.patience, c.region = 1, s.one(at).region
		c.try(s.one(at).node)
	} else if s.routing.started() {
		c.route()
	} else {
		c.patience = int(scriptWait / (attemptTimeout / 10))
		c.try(0)
	}
	if setting(args, "wait", "") != "no" {
		s.answers()
	}
}

func (s *script) answers() {
	for _, c := range s.sent {
		s.await(scriptWait, time.Millisecond, func() bool { return c.op.ended != 0 || c.patience == 1 && c.last != nil })
		switch {
		case c.op.ended != 0:
			s.say("%v: %d", c.op.verb, c.op.saw.value)
		case c.last == nil:
			s.say("%v: no answer", c.op.verb)
		case c.last.Error.Code == api.Code_CODE_OUTCOME_UNKNOWN:
			s.say("%v: may have happened", c.op.verb)
		default:
			s.say("%v: refused", c.op.verb)
		}
	}
	s.sent = nil
}

func (s *script) queueRequests(args []string) {
	for range duration(args[2]) / health.Tick {
		for _, m := range s.some(args[0]) {
			m.process.do(func() { m.process.store.Peers.NoteTransit(s.one(args[1]).node, time.Second) })
		}
		s.advance(health.Tick)
	}
}

func (s *script) readAll([]string) {
	var calls []*call
	for g := range everyGroup.all() {
		c, holder := s.clients.newCall(g, scanOne, 0), s.leases.latest[g].holder
		c.patience, c.region, calls = 1, holder.region, append(calls, c)
		c.try(holder.node)
	}
	s.advance(time.Millisecond)
	s.say("%d reads had to wait", len(slices.DeleteFunc(calls, func(c *call) bool { return c.op.ended != 0 })))
}

func (s *script) meddle(args []string) {
	if args[0] == "off" {
		s.meddling++
		return
	}
	spell, c := s.meddling, map[string]change{"splits": splitRange, "leases": moveLease, "replicas": moveReplica}[args[0]]
	s.every(duration(args[1]), func() {
		if s.meddling == spell {
			s.operator.meddle(c)
		}
	})
}

// order gives one to the node that last served the group, and reports any failure.
func (s *script) order(args []string, give func(p *process, desc *ranges.Descriptor, done func(error))) {
	g, result := groupNamed(args[0]), errors.New("no answer")
	p, answered := s.leases.latest[g].holder, false
	desc := s.operator.rangeOf(g)
	give(p, desc, func(err error) { result, answered = err, true })
	if setting(args, "wait", "") == "no" {
		return
	}
	s.await(scriptWait, time.Millisecond, func() bool { return answered })
	switch {
	case errors.Is(result, replicas.ErrTargetUnready):
		s.say("refused: %v", replicas.ErrTargetUnready)
	case result != nil:
		s.say("failed: %v", result)
	default:
		s.askReports(p) // So that the next command finds the new descriptor.
	}
}

func (s *script) transfer(args []string) {
	s.order(args, func(p *process, desc *ranges.Descriptor, done func(error)) {
		s.operator.transfer(p, desc.ID, s.one(args[1]).node, done)
	})
}

func (s *script) split(args []string) {
	s.order(args, func(p *process, desc *ranges.Descriptor, done func(error)) {
		s.operator.split(p, desc.ID, groupNamed(args[0]), done)
	})
}

func (s *script) step(args []string) {
	s.operator.idle = true
	step := ranges.Step{Kind: ranges.LeaveJoint}
	switch args[1] {
	case "add":
		step = ranges.Step{Kind: ranges.AddLearner, Node: s.one(args[2]).node, Region: regions[s.one(args[2]).region]}
	case "swap":
		step = ranges.Step{Kind: ranges.EnterJoint, Node: s.one(args[2]).node, Outgoing: s.one(args[3]).node}
	}
	s.order(args, func(p *process, desc *ranges.Descriptor, done func(error)) {
		p.do(func() { p.store.Replicas.Reconfigure(desc.ID, desc.Generation, step, done) })
	})
}

func (s *script) awaitSnapshot(args []string) {
	g, to := groupNamed(args[0]), s.one(args[1]).node
	if !s.await(scriptWait, 100*time.Microsecond, func() bool {
		return slices.ContainsFunc(s.leases.latest[g].holder.transfers, func(t *transfer) bool {
			return t.done != nil && t.to == to && groupsOf(t.snap.State.Desc).has(g)
		})
	}) {
		s.say("no snapshot")
	}
}

func (s *script) failed(args []string) machineSet {
	if len(args) == 0 || setting(args[:1], "within", "") != "" {
		return 0
	}
	return setOf(s.some(args[0])...)
}

func (s *script) recover(args []string) {
	s.gaps.begin(s.failed(args))
	if s.gaps.awaitAll(duration(setting(args, "within", userLimit.String()))) {
		s.say("every range is served in time")
	} else {
		s.say("%v is not served", (^s.gaps.served()).first())
	}
	s.gaps.on = false
}

func (s *script) holder(args []string) {
	if p := s.leases.holder(groupNamed(args[0])); p != nil {
		s.say("%s is served by %s", args[0], s.nameOf(p.machine))
	} else {
		s.say("%s is not served", args[0])
	}
}

func (s *script) leasesAt(args []string) {
	if slices.ContainsFunc(s.some(args[0]), func(m *machine) bool { return m.process != nil && s.leases.refresh(m.process) }) {
		s.say("%s serves some ranges", args[0])
	} else {
		s.say("%s serves nothing", args[0])
	}
}

func (s *script) status(args []string) {
	m := s.one(args[0])
	switch status := m.process.store.Monitor.Status(); {
	case int(m.node) > len(s.machines):
		s.say("%s is a new node", args[0])
	case status.Clogged:
		s.say("%s is clogged", args[0])
	case status.NotReady != "":
		s.say("%s: %s", args[0], status.NotReady)
	case status.ClockAstray:
		s.say("%s: its clock is astray", args[0])
	default:
		s.say("%s is ready", args[0])
	}
}

func (s *script) clogged([]string) {
	var names []string
	for _, p := range s.running() {
		if p.store.Monitor.Status().Clogged {
			names = append(names, s.nameOf(p.machine))
		}
	}
	if len(names) == 0 {
		s.say("no node is clogged")
	} else {
		s.say("clogged: %v", names)
	}
}

func (s *script) sumSequences() (sum uint64) {
	for _, t := range s.leases.latest {
		sum += uint64(t.sequence)
	}
	return sum
}

func (s *script) latestTerms() map[ranges.ID]uint64 {
	terms := make(map[ranges.ID]uint64)
	for _, p := range s.running() {
		s.askReports(p)
		for _, r := range p.reports {
			terms[r.Desc.ID] = max(terms[r.Desc.ID], r.Term)
		}
	}
	return terms
}

func (s *script) askReports(p *process) {
	p.do(func() { p.store.Replicas.Reports(p.takeReports) })
	s.advance(2 * pace)
}

func (s *script) elections([]string) {
	var most uint64
	for id, term := range s.latestTerms() {
		most = max(most, term-s.terms[id])
	}
	s.say("the most elections in any range: %d", most)
}

func (s *script) changes([]string) {
	if s.sumSequences() == s.sequences {
		s.say("no lease has changed")
	} else {
		s.say("leases have changed")
	}
}

// outage isolates a node for a while, and says whether any group then goes unserved for longer than allowed.
func (s *script) outage(args []string) {
	const step, aftermath = 5 * time.Millisecond, 5 * time.Second
	length, limit := duration(args[1]), duration(setting(args, "within", "0s"))
	var unserved [allGroups]time.Duration
	var worst time.Duration
	s.links(cut, []string{args[0], "<->", "others"})
	for passed := step; passed <= length+aftermath; passed += step {
		if s.advance(step); passed == length {
			s.lift(s.faults[len(s.faults)-1])
		}
		for g := range unserved {
			if unserved[g] += step; s.leases.holder(group(g)) != nil {
				unserved[g] = 0
			}
			worst = max(worst, unserved[g])
		}
	}
	if worst > limit {
		s.say("a cut of %v left a range unserved for %v", length, worst)
	} else {
		s.say("no range was unserved for longer")
	}
}
