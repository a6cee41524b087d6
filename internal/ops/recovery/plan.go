package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

const (
	// replicaLeap passes the IDs that the lost nodes may have given out, so that a rebuilt
	// range shows each of their replicas to be removed.
	replicaLeap = 1 << 12
	// madeUpIDs is where the IDs begin that a recovery gives to keys whose range it does
	// not know. The cluster's counter never gets there, and JSON holds them exactly.
	madeUpIDs = 1 << 48
)

// Plan is what a recovery would do.
type Plan struct {
	*Census
	// Lost are the nodes that the operator has given up on.
	Lost []ranges.NodeID
	// Running has those among them that answered, and Silent the other nodes that did not.
	// A recovery needs both to be empty: a silent node may bring a majority back, or hold
	// a newer copy than any that was found.
	Running []ranges.NodeID
	Silent  []membership.Node
	// Absent has the addresses of directories that have asked for a new ID, and did not answer.
	// A recovery needs it to be empty too, since naming their old IDs as lost says nothing of their files.
	Absent []string
	// Ranges are those that cannot serve again without the silent and lost nodes.
	Ranges []*Rebuild
	// Choices are the ranges that can, and whose keys have another history.
	Choices []*Choice
	// Missing lists users' keys that have no copy, unless they are among Ranges.
	Missing []keys.Span
	// Unproved lists the rebooted nodes for which ranges wait that have kept a majority.
	Unproved []uint32

	// healthy has the descriptors of all other ranges, and starting counts those among
	// them that were rebuilt and have no holder yet.
	healthy  []*ranges.Descriptor
	starting int
	// latest has each range's last descriptor on any disk that is in use.
	latest map[ranges.ID]*api.Range
	// lastRange and generation are the highest that any copy has.
	lastRange  ranges.ID
	generation uint64
	outset     outset
	// merges means that some copy shows ranges to merge, and so the upgrade from 0.4 to be final.
	merges bool
}

// Rebuild is one range that would start afresh.
type Rebuild struct {
	// Desc has no replicas until the host of Source has a node ID.
	Desc *ranges.Descriptor
	// Source is nil if the range would start empty.
	Source *Copy
	// Copies has every copy of any of the keys, Source included.
	Copies []*Copy
	// Damaged are the keys that Source cannot read, which would be dropped. Those that
	// Patches can give it are left out.
	Damaged []keys.Span
	Patches []Patch
	// PartsFrom are the copies that may have records of transactions which Source has lost.
	PartsFrom []*Copy
	// Older means that a copy with later writes was passed over, because it is damaged here.
	Older bool
	// Forked means that the copies are of two histories, so that their positions cannot be compared.
	Forked bool
	// Complete means that no acknowledged write can be missing from Source's log.
	Complete bool
	// CatchingUp means that Source is a replica of a working range, from before a split.
	// It has yet to hand these keys on, and its log is not a recovery's to commit.
	CatchingUp bool
}

// NewPlan decides from a census alone.
func NewPlan(c *Census, opts Options) (*Plan, error) {
	p := &Plan{Census: c, Lost: opts.Lost, latest: map[ranges.ID]*api.Range{}, outset: outsetAt(c.Taken)}
	p.outset.passRestore(c.View.Rules.Restore, c.Taken)
	for _, id := range opts.Lost {
		if _, known := c.View.Node(id); !known {
			return nil, fmt.Errorf("no surviving node has heard of a node %d: run the command without --lost to see which are silent", id)
		}
		if c.host(id) != nil {
			p.Running = append(p.Running, id)
		}
	}
	for _, h := range c.Hosts {
		for _, held := range h.GetCopies() {
			desc := held.GetApplied()
			if id := ranges.ID(desc.GetId()); held.GetOldFiles() == nil && desc.GetGeneration() > p.latest[id].GetGeneration() {
				p.latest[id] = desc
			}
			if id := ranges.ID(held.GetRange().GetId()); id < madeUpIDs {
				p.lastRange = max(p.lastRange, id)
			}
			p.merges = p.merges || desc.GetMerged() != 0 || desc.GetSealed()
			p.generation = max(p.generation, held.GetRange().GetGeneration())
			p.outset.pass(held, c.Taken)
		}
	}
	p.outset.startEpoch(c, p.generation)
	named := map[ranges.NodeID]bool{}
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		var before *ranges.Descriptor
		for _, s := range c.stretches(space) {
			if desc := s.current(); p.works(&s, desc) && !orphaned(desc, before) {
				before = desc
				p.keep(&s, desc)
				p.choose(&s, desc)
				p.noteUnproved(&s, desc)
			} else {
				before = nil
				p.lose(&s, opts.CreateEmpty)
			}
		}
	}
	for _, r := range p.Ranges {
		p.describe(r)
		if p.outset.begin(r); p.merges {
			r.Desc.EndSince = r.Desc.Generation // A sealed range from before may have been merged by the lost nodes.
		}
		r.noteMembers(named)
	}
	// Keys whose last members are not known may be on any node that was leaving, where they would be served again.
	untraced := len(p.Missing) > 0 || slices.ContainsFunc(p.Ranges, p.mayHaveMoved)
	for _, node := range c.View.Nodes {
		// Nothing records that a decommission has finished, so that mark excuses no node.
		// A successor's directory may have the files of a member, set aside.
		departed := (node.Gone() || node.Lost) && !named[node.ID] && (!untraced || node.Lost) &&
			!slices.ContainsFunc(c.View.Predecessors(node.ID), func(id ranges.NodeID) bool { return named[id] })
		if c.host(node.ID) == nil && !departed && !slices.Contains(opts.Lost, node.ID) && !c.barred(node.ID) {
			p.Silent = append(p.Silent, node)
		}
	}
	if !opts.AbandonOldFiles {
		p.Absent = c.absentApplicants()
	}
	return p, nil
}

// orphaned reports whether a range is sealed, and can never be merged. before is the range that has
// the keys before a stretch of it, or nil if those are to be rebuilt.
func orphaned(desc, before *ranges.Descriptor) bool {
	return desc.Sealed && (before == nil || before.EndSince >= desc.Generation)
}

// noteMembers adds the nodes that may still be members of the range. Old files that have been
// superseded name nodes that left it long ago, such as those of an earlier recovery.
func (r *Rebuild) noteMembers(named map[ranges.NodeID]bool) {
	for _, c := range r.Copies {
		if !c.live() && c != r.Source {
			continue
		}
		for _, member := range c.GetApplied().GetReplicas() {
			named[ranges.NodeID(member.GetNodeId())] = true
		}
	}
}

// mayHaveMoved reports whether there is reason to think that the range has members which none of its copies names.
func (p *Plan) mayHaveMoved(r *Rebuild) bool {
	if r.Source == nil || !r.Source.live() {
		return true
	}
	desc := r.Source.GetApplied()
	return slices.ContainsFunc(desc.GetReplicas(), func(member *api.Replica) bool {
		h := p.host(ranges.NodeID(member.GetNodeId()))
		return h != nil && h.GetTombstones()[desc.GetId()] >= member.GetId()
	})
}

// works reports whether a stretch is served, or will be with only the nodes that answered.
// desc is its current descriptor.
func (p *Plan) works(s *stretch, desc *ranges.Descriptor) bool {
	if desc == nil || s.served() {
		return desc != nil
	}
	// A voter that has no replica yet is given one by a candidate. One that was removed is not,
	// and nor is one whose log, after damage, starts later than any replica has applied.
	var furthest uint64
	for _, c := range s.copies {
		if c.live() {
			furthest = max(furthest, c.GetAppliedIndex())
		}
	}
	able := func(r ranges.Replica) bool {
		h := p.host(r.Node)
		forked := slices.ContainsFunc(s.rivals(desc), func(c *Copy) bool { return c.Host == h })
		return h != nil && !forked && !p.awaitsProof(h) && ranges.ReplicaID(h.GetTombstones()[uint64(desc.ID)]) < r.ID && h.GetLogStarts()[uint64(desc.ID)] <= furthest
	}
	// If the range has split these keys off, its voters say nothing about theirs.
	now := p.latest[desc.ID]
	return keys.Span{Start: now.GetStart(), End: now.GetEnd()}.Covers(s.span) && desc.Majority(able) && !s.stranded() && !s.sealInDoubt(desc)
}

// awaitsProof reports whether h runs on a copied directory that a silent node may be keeping
// from taking part. Unless it is confirmed it writes nothing, so it cannot even bar the lost nodes.
func (p *Plan) awaitsProof(h *Host) bool {
	return h.GetUnproved() && slices.ContainsFunc(p.View.Nodes, func(node membership.Node) bool {
		return p.host(node.ID) == nil && !node.Gone() && !node.Decommissioning && !slices.Contains(h.GetBarred(), uint32(node.ID))
	})
}

func (p *Plan) keep(s *stretch, desc *ranges.Descriptor) {
	if n := len(p.healthy); n == 0 || p.healthy[n-1].ID != desc.ID {
		p.healthy = append(p.healthy, desc)
		if wasRebuilt(desc) && !s.served() {
			p.starting++
		}
	}
}

// wasRebuilt reports whether the range, or one that it was split from, has been recovered.
func wasRebuilt(desc *ranges.Descriptor) bool { return desc.Generation >= ranges.GenerationLeap }

// lose adds a stretch to the plan, as part of the last range if they have one source.
func (p *Plan) lose(s *stretch, createEmpty bool) {
	source := s.newest()
	if source == nil && s.space == api.Space_SPACE_USER && !createEmpty {
		p.Missing = append(p.Missing, s.span)
		return
	}
	// Empty keys that are confined to different regions can have no node in common.
	if whole := (&ranges.Descriptor{Space: s.space, Span: s.span}); source == nil && p.View.Rules.Table.Confinement(whole) != nil {
		if cut := p.View.Rules.Table.Boundary(s.span); cut != nil {
			p.lose(&stretch{s.space, keys.Span{Start: s.span.Start, End: cut}, s.copies}, createEmpty)
			p.lose(&stretch{s.space, keys.Span{Start: cut, End: s.span.End}, s.copies}, createEmpty)
			return
		}
	}
	older := source != nil && !sameData(source, slices.MaxFunc(s.sources(), byLog))
	forked := len(s.rivals(s.current())) > 0
	if n := len(p.Ranges); n > 0 && source != nil {
		if last := p.Ranges[n-1]; last.Source == source && last.Older == older && bytes.Equal(last.Desc.Span.End, s.span.Start) {
			last.Desc.Span.End, last.Forked = s.span.End, last.Forked || forked
			for _, c := range s.copies {
				if !slices.Contains(last.Copies, c) {
					last.Copies = append(last.Copies, c)
				}
			}
			return
		}
	}
	p.Ranges = append(p.Ranges, &Rebuild{Desc: &ranges.Descriptor{Space: s.space, Span: s.span}, Source: source, Copies: s.copies, Older: older, Forked: forked})
}

// describe fills in all that depends on the range's final span.
func (p *Plan) describe(r *Rebuild) {
	desc := r.Desc
	for _, c := range r.Copies {
		desc.NextReplica = max(desc.NextReplica, ranges.ReplicaID(c.GetRange().GetNextReplicaId()))
	}
	desc.NextReplica += replicaLeap
	// The time is left out, so that the range gets the ID that an earlier plan showed.
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", p.generation, desc.Space, desc.Span.Start))
	desc.ID = madeUpIDs + ranges.ID(binary.BigEndian.Uint64(sum[:])%madeUpIDs)

	var voters []*Host
	if source := r.Source; source != nil {
		if bytes.Equal(source.GetRange().GetStart(), desc.Span.Start) {
			desc.ID = ranges.ID(source.GetRange().GetId())
		}
		applied := ranges.FromProto(source.GetApplied())
		r.Complete, r.CatchingUp = !r.Older && !r.Forked && p.complete(r, applied), p.catchingUp(source)
		p.planPatches(r)
		if source.Host.Node() == 0 {
			return
		}
		voters = append(voters, source.Host)
	}
	// Every survivor votes from the start, so that no new write rests on one disk. But no node
	// outside the range's regions is given its keys, unless it is a replica that had yet to move.
	only := p.View.Rules.Table.Confinement(desc)
	for _, c := range r.Copies {
		if c.Host.Node() != 0 && !c.GetRemnant() && (c.live() || only.Admits(c.Host.GetRegion())) && !p.dismissed(c.Host, r) && !slices.Contains(voters, c.Host) {
			voters = append(voters, c.Host)
		}
	}
	staying := slices.DeleteFunc(p.members(), func(h *Host) bool { return p.dismissed(h, r) })
	for _, h := range slices.Concat(staying, p.members()) {
		if len(voters) < 2 && only.Admits(h.GetRegion()) && !slices.Contains(voters, h) {
			voters = append(voters, h)
		}
	}
	for _, h := range voters {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: desc.NextReplica, Node: h.Node(), Region: h.GetRegion(), Role: api.Role_ROLE_VOTER})
		desc.NextReplica++
	}
}

// dismissed reports whether h is being decommissioned and has left the range. The operator may have
// been told that it can be turned off.
func (p *Plan) dismissed(h *Host, r *Rebuild) bool {
	if node, _ := p.View.Node(h.Node()); !node.Decommissioning {
		return false
	}
	return r.Source == nil || !slices.ContainsFunc(r.Source.GetApplied().GetReplicas(), func(member *api.Replica) bool { return member.GetNodeId() == h.GetNodeId() })
}

func (p *Plan) catchingUp(c *Copy) bool {
	return c.live() && slices.ContainsFunc(p.healthy, func(d *ranges.Descriptor) bool { return uint64(d.ID) == c.GetApplied().GetId() })
}

// complete reports whether the voters with no surviving replica are too few to have committed
// anything by themselves. Then some survivor, and so the newest, has every committed entry.
//
// A replica that is not proved current is no survivor. Its disk may have been restored from
// before a write that it acknowledged together with the lost voters.
func (p *Plan) complete(r *Rebuild, applied *ranges.Descriptor) bool {
	survives := func(member ranges.Replica) bool {
		return slices.ContainsFunc(r.Copies, func(c *Copy) bool {
			return c.live() && c.GetProvedCurrent() && !c.Host.GetUnproved() && c.Host.Node() == member.Node
		})
	}
	// The others may have been on either side of a joint configuration, where one half is enough.
	return r.Source.live() && !applied.Sealed && applied.Generation == p.latest[applied.ID].GetGeneration() && (!applied.Joint() || applied.Majority(survives)) &&
		!applied.Majority(func(member ranges.Replica) bool { return !survives(member) })
}

// Refusal says why the plan must not be carried out, or is nil.
func (p *Plan) Refusal() error {
	switch {
	case p.View.Rules.Restore.Unfinished && len(p.Ranges) > 0:
		// A restore goes on after the last key that it has sent, and would leave a gap.
		return errors.New("the nodes that answer have only part of a backup, and a recovery could lose keys of it unnoticed: " +
			"bring the others back, or start all nodes on empty directories and restore again")
	case len(p.Running) > 0:
		return fmt.Errorf("node %d is running, so it is not lost: leave it out of --lost", p.Running[0])
	}
	if err := p.Obstacle(); err != nil {
		return err
	}
	if len(p.Silent) > 0 {
		return p.adviseOn(p.Silent[0])
	}
	if i := slices.IndexFunc(p.Hosts, func(h *Host) bool { return p.awaitsProof(h) && !h.GetConfirmed() }); i >= 0 {
		return fmt.Errorf("node %d runs on a copy of its directory, which the lost nodes cannot prove current: "+
			"run 'leasekeeper node confirm %[1]d' if its original has not run since the copy was made, or else stop it and add it to --lost", p.Hosts[i].Node())
	}
	for _, r := range p.Ranges {
		if only := p.View.Rules.Table.Confinement(r.Desc); r.Source == nil && only != nil && len(r.Desc.Replicas) == 0 {
			return fmt.Errorf("the keys in %v may be only in %q, where no node answers: start one there, or recover the others without --create-empty", r.Desc.Span, only)
		}
	}
	return p.Unconfirmed()
}

func (p *Plan) adviseOn(silent membership.Node) error {
	if slices.ContainsFunc(p.Hosts, func(h *Host) bool { return h.Node() == 0 && h.Addr == silent.Addr }) {
		return fmt.Errorf("node %d cannot return as itself (%s): add it to --lost, and leave it running so that its files are used", silent.ID, p.WhySilent(silent))
	}
	return fmt.Errorf("node %d does not answer (%s), and its ranges recover by themselves if it returns: bring it back, or add it to --lost if its disk is gone for good",
		silent.ID, p.WhySilent(silent))
}

// givesUp reports whether carrying the plan out would do without some node's copies, or bar a node.
func (p *Plan) givesUp() bool {
	return len(p.Ranges)+len(p.Choices) > 0 || p.Begun() && slices.ContainsFunc(p.Lost, func(id ranges.NodeID) bool { return !p.barred(id) })
}

// Obstacle is a refusal that no choice of lost nodes should get round, or nil. Each is
// about a disk that is still there, so it comes before any advice to give a node up.
func (p *Plan) Obstacle() error {
	switch alive := p.signOfLife(); {
	case alive != nil && p.givesUp():
		return alive
	case len(p.Absent) > 0 && len(p.Ranges) > 0:
		return fmt.Errorf("the node at %s was waiting for a new ID and does not answer, and its old files may have the newest copies: "+
			"start it, or add --abandon-old-files if they are gone for good", p.Absent[0])
	case len(p.Ranges) > 0 && !slices.ContainsFunc(p.View.Nodes, func(node membership.Node) bool { return node.Version != 0 }):
		return errors.New("no node that answers has a list of nodes: start one at the address that it had, " +
			"or with the file 'cache' from any data directory of this cluster, the later the better")
	}
	return nil
}

// FromCaches reports whether the list of nodes is itself to be rebuilt, so that it may lack the latest.
func (p *Plan) FromCaches() bool {
	return slices.ContainsFunc(p.Ranges, func(r *Rebuild) bool { return hasLiveness(r.Desc) && !r.Complete })
}

// WhySilent says what was found at the address of a node that did not answer.
func (p *Plan) WhySilent(node membership.Node) string {
	if why, silent := p.Silences[node.Addr]; silent {
		return why
	}
	if node.Addr == "" {
		return "no survivor knows its address, so name it in --addr if it runs"
	}
	return "another node runs at its address"
}
