package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"sync"
	"time"
)

// promise is one row of the table.
type promise struct {
	text, unit string

	mu              sync.Mutex
	checked, broken int
	worst           time.Duration
	worstAt, remark string
}

const examplesLogged = 8

// check counts one chance to fail, and reports ok. why is called only on failure.
func (p *promise) check(ok bool, why func() string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checked++
	if !ok {
		if p.broken++; p.broken <= examplesLogged {
			log.Printf("BROKEN %q: %.1500s", p.text, why())
		}
	}
	return ok
}

// within checks a time limit. A busy machine can miss one, so the load is noted.
func (p *promise) within(took, limit time.Duration, what string) {
	p.check(took <= limit, func() string { return fmt.Sprintf("%v, %s, load %s", took, what, loadAverage()) })
	p.mu.Lock()
	defer p.mu.Unlock()
	if took > p.worst {
		p.worst, p.worstAt = took, what+", load "+loadAverage()
	}
}

// note adds a figure to the row.
func (p *promise) note(remark string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.remark += "; " + remark
}

func loadAverage() string {
	text, _ := os.ReadFile("/proc/loadavg")
	first, _, _ := strings.Cut(string(text), " ")
	return first
}

type promises struct {
	rows []*promise

	oneHolder, fresh, deposed, ordered, durable, majority, once, firstResult, refused *promise
	revisions, atomic, semantics, spanned, large, etcdOnce, etcdAnswers, limits       *promise
	idleUser, idleSystem, busyUser, busySystem, home, repaired, answered              *promise
	passive, commands, waited, noPanic                                                *promise
	hotWrites, hotReads, exitCodes, newcomerServed, backedUp                          *promise
	posted, reposted, conflicts, declined, floorKept, ledgerReads                     *promise
	returns, identity, complete, grown, retired, splitByLoad, cramped, spared         *promise
	placed, stayed, rebuilt, spoiledBackup, roles, disowned                           *promise
	oneInstant, scrubbed, tickReads, tickWrites, serviced, archived, putMany          *promise
	shed, floodExact, kept, recovered, floodUser, floodSystem                         *promise
}

func newPromises() *promises {
	p := &promises{}
	row := func(text, unit string) *promise {
		p.rows = append(p.rows, &promise{text: text, unit: unit})
		return p.rows[len(p.rows)-1]
	}
	p.oneHolder = row("No two nodes serve a range at once", "leases")
	p.fresh = row("A read reflects all that was acknowledged or read before it began", "reads")
	p.deposed = row("A failed or deposed node refuses, or answers freshly", "reads sent straight to one")
	p.ordered = row("Writes take effect in real-time order, with no gap", "appends")
	p.durable = row("An acknowledged write survives the faults and a last power cut", "appends")
	p.majority = row("No write is acknowledged before a majority has synced it", "writes with disks stalled or slow")
	p.once = row("One request ID applies once", "appends")
	p.firstResult = row("A repeat returns the first result, at once or after splits, moves and restarts", "repeats")
	p.refused = row("A refused write never happens", "refusals")
	p.revisions = row("Revisions rise with each write, and never go back", "revisions")
	p.atomic = row("A batch is atomic, and keeps its bounds", "scans of a bank")
	p.semantics = row("Conditions, operations and their errors are as batch.proto says", "random batches")
	p.spanned = row("Scans and range deletes are exact across splitting ranges", "spans")
	p.large = row("Large values come back whole", "reads of up to 2 MB")
	p.etcdOnce = row("An etcd write applies once if acknowledged, and not if refused", "puts")
	p.etcdAnswers = row("etcd's API answers and refuses as documented", "cases")
	p.limits = row("Limits hold to the byte, and a refusal changes nothing", "cases")
	p.idleUser = row("No traffic: a user range regains a lease within 10 s", "faults")
	p.idleSystem = row("No traffic: a system range within 3 s", "faults")
	p.busyUser = row("Under load: a user range within 10 s", "faults")
	p.busySystem = row("Under load: a system range within 3 s", "faults")
	p.home = row("99% of leases are home within 60 s of the heal", "heals")
	p.repaired = row("The cluster is whole again within 3 minutes", "heals")
	p.answered = row("While majorities live, a retried request is answered within 15 s", "requests")
	p.hotWrites = row("Racing overwrites and deletes of small keys each apply once, in one order", "writes")
	p.hotReads = row("A get or scan of those keys shows a state that was current", "reads")
	p.tickReads = row("No read is stale around a brief pause or cut, through any API", "reads")
	p.tickWrites = row("Writes retried across a quick failover apply once, in real-time order", "writes")
	p.putMany = row("PutMany writes just the keys that it counts, once, across splits", "checks")
	p.exitCodes = row("A command's exit code says truly whether its write happened", "commands")
	p.newcomerServed = row("While majorities live, a new client is served within 15 s", "clients")
	p.backedUp = row("A backup through a failover restores each group at one instant, with all that was acknowledged", "commands and groups")
	p.oneInstant = row("A backup has all its ranges at one instant", "backups")
	p.scrubbed = row("A scrub ends with every table and replica sound", "scrubs")
	p.spoiledBackup = row("A backup with a changed, short or missing file is refused", "backups")
	p.posted = row("Ledger: each entry is one post that was not refused, and each receipt is an entry", "entries and receipts")
	p.reposted = row("Ledger: a repeat, however late, returns the first receipt", "repeats")
	p.conflicts = row("Ledger: a conflict means that the ID has other content", "conflicts")
	p.declined = row("Ledger: a post is declined only if an attempt would break its floor, and its ID then never applies", "declines")
	p.floorKept = row("Ledger: no entry breaks its floor", "entries with a floor")
	p.ledgerReads = row("Ledger: balances, lists, lookups and statements are current, archived or not", "reads")
	p.serviced = row("Ledger: the service names its errors as documented, and PostAll answers each post in order", "calls")
	p.archived = row("Ledger: a large merchant is archived by its posts alone", "checks")
	p.returns = row("A node with a damaged, old or once full disk returns with no operator", "disks")
	p.identity = row("A node that lost acknowledged writes gives up its ID, and one that lost none keeps it", "disks")
	p.disowned = row("Without a sound identity file a node exits, says why, changes and answers nothing, and joins anew once emptied", "checks")
	p.complete = row("A returned or new replica has every entry", "groups read from it")
	p.grown = row("A new node takes its share while nodes fail", "checks")
	p.retired = row("A decommissioned node is in no range, and five live nodes always stay", "checks")
	p.placed = row("Once whole, a range has two replicas at home, two in the nearest region and one in the third", "heals")
	p.stayed = row("No replica is rebuilt before --dead-after, or for a lost region", "checks")
	p.rebuilt = row("A dead node's replicas are rebuilt, though their new node fails", "nodes")
	p.splitByLoad = row("A busy range splits between groups, though its holder fails", "ranges")
	p.cramped = row("A nearly full node gives its leases away, and if all are, only reads and deletes work", "checks")
	p.spared = row("No write gets DISK_FULL while other nodes have room", "writes beside one full disk")
	p.shed = row("Overload: the excess is refused, and every refusal is retryable", "floods")
	p.floodExact = row("Overload: no answer is stale, no write lost, and no refused write happens", "answers and final sums")
	p.kept = row("Overload: no lease is lost", "floods")
	p.recovered = row("Overload: service is normal within 10 s of the load falling to half of capacity", "floods")
	p.floodUser = row("Overload and a crash: a user range regains a lease within 10 s", "faults")
	p.floodSystem = row("Overload and a crash: a system range within 3 s", "faults")
	p.passive = row("The HTTP paths answer while the disk is stalled", "calls")
	p.commands = row("Commands print and exit as documented", "cases")
	p.waited = row("range split and lease transfer wait for a range that is between holders", "commands")
	p.roles = row("Under TLS, each certificate may do what its role allows and no more", "cases")
	p.noPanic = row("No node panics, or exits without cause", "checks")
	return p
}

// print writes the table in Markdown, and counts the broken promises.
func (ps *promises) print(w io.Writer) (broken int) {
	fmt.Fprintln(w, "| Promise | Verdict | Measured |\n|---|---|---|")
	for _, p := range ps.rows {
		p.mu.Lock()
		verdict, measured := "held", fmt.Sprintf("%d %s", p.checked, p.unit)
		switch {
		case p.broken > 0:
			verdict = fmt.Sprintf("**BROKEN** %d times", p.broken)
			broken++
		case p.checked == 0:
			verdict = "untested"
		}
		if p.worst > 0 {
			measured += fmt.Sprintf("; worst %.2f s (%s)", p.worst.Seconds(), p.worstAt)
		}
		measured += p.remark
		p.mu.Unlock()
		fmt.Fprintf(w, "| %s | %s | %s |\n", p.text, verdict, measured)
	}
	return broken
}
