#!/usr/bin/env bash
# Copies the tree to the given folder, with a package consensus that runs either our Raft or release 0.4's
# group, by a coin toss at each start of a node. Run the simulation there. See ../own-raft.md.
set -euo pipefail
to=$1 pkg=internal/store/consensus
mkdir -p "$to" && git archive HEAD | tar -x -C "$to"
mkdir "$to/$pkg/ours" "$to/$pkg/old"
git archive "1a558e35:$pkg" | tar -x -C "$to/$pkg/old"
cd "$to/$pkg"
mv ./*.go ours && rm ours/*_test.go old/*_test.go
sed -i 's/proof.Claim{Trusted: true}/proof.Claim{}/' old/membership.go
sed -i 's/NewHost(log)/NewHost(log, uint64(cfg.Node), uint64(cfg.Process))/' ../loop/loop.go
python3 - >mixed.go <<'PYTHON'
import glob, re
source = "".join(open(f).read() for f in sorted(glob.glob("ours/*.go")))
root = "tallybrook.example/leasekeeper/internal/"
print("package consensus\nimport (")
for p in "base/clock base/prefetch base/ranges base/wire rules/proof rules/replica storage/raftlog".split():
    print(f'"{root}{p}"')
print(f'ours "{root}store/consensus/ours"\nold "{root}store/consensus/old"\n)')
for t in "Message Kind Priority Entry Standing Follower Owner".split():
    print(f"type {t} = ours.{t}")
for c in """Append AppendReply Ping PingReply PreVote PreVoteReply Vote VoteReply TakeOver Resign Absent Gone Doubt
        Question Answer OutOfBand Relay Fetch Supply Decline Lazy Soon Urgent Announced""".split():
    print(f"const {c} = ours.{c}")
old = "".join(open(f).read() for f in sorted(glob.glob("old/*.go")))
special = {
    "Group.Standing": "return Standing(x.old.Standing())",
    "Group.Unapplied": "x.old.Unapplied(func(e old.Entry) bool { return visit(Entry(e)) })",
    "Group.Followers": "for _, f := range x.old.Followers(nil) { buf = append(buf, Follower{Replica: f.Replica, Match: f.Match, Replicating: f.Replicating, NeedsSnapshot: f.NeedsSnapshot}) }; return buf",
    "Group.AsAppend": "as, gains := x.old.AsAppend(toOld(m)); return *toOurs(&as), gains",
    "Group.Level": "return false",
}
for kind, name, params, results in re.findall(r"^func \(\w \*(Group|Host|Load)\) ([A-Z]\w*)\((.*?)\) ?((?:\(.*?\)|[\w.*\[\]]+)?) ?\{", source, re.M):
    if name in ("Open", "StartLoad", "AnswerFetch"):
        continue
    names = [p.strip().split()[0] for p in re.sub(r"\(.*?\)", "", params).split(",") if p.strip()]
    theirs = ["toOld(m)" if n == "m" else "old.Priority(priority)" if n == "priority" else n for n in names]
    ret = "return " if results else ""
    body = special.get(f"{kind}.{name}", f"{ret}x.old.{name}({', '.join(theirs)})")
    print(f"func (x *{kind}) {name}({params}) {results} {{ if x.old != nil {{ {body} }} else {{ {ret}x.ours.{name}({', '.join(names)}) }} }}")
print("""
type Host struct { ours *ours.Host; old *old.Host }
type Group struct { ours *ours.Group; old *old.Group }
type Load struct { ours *ours.Load; old *old.Load }
func NewHost(log *raftlog.Log, node, process uint64) *Host {
	if (node*31+process)*0x9e3779b97f4a7c15>>63 == 0 { return &Host{old: old.NewHost(log)} }
	return &Host{ours: ours.NewHost(log)}
}
func (x *Host) Open(state *replica.State, self ranges.ReplicaID, owner Owner) (g *Group, err error) {
	if g = new(Group); x.old != nil { g.old, err = x.old.Open(state, self, oldOwner{owner}) } else { g.ours, err = x.ours.Open(state, self, owner) }
	return g, err
}
func load(a *ours.Load, b *old.Load) *Load { if a == nil && b == nil { return nil }; return &Load{a, b} }
func (x *Group) StartLoad(f ranges.ReplicaID) *Load { if x.old != nil { return load(nil, x.old.StartLoad(f)) }; return load(x.ours.StartLoad(f), nil) }
func (x *Group) AnswerFetch(m *Message) (*Load, bool) {
	if x.old != nil { l, needs := x.old.AnswerFetch(toOld(m)); return load(nil, l), needs }
	l, needs := x.ours.AnswerFetch(m); return load(l, nil), needs
}
func RunLoads(loads []*Load) (err error) {
	for _, l := range loads {
		if l.old != nil { err = old.RunLoads([]*old.Load{l.old}) } else { err = ours.RunLoads([]*ours.Load{l.ours}) }
		if err != nil { break }
	}
	return err
}
// The old group sends to replica 0, which no decoder admits. Nothing of such a message matters.
func toOld(m *Message) *old.Message { var o old.Message; r := wire.NewReader(m.Encode(nil)); _ = o.Decode(&r); o.Claim = m.Claim; return &o }
func toOurs(o *old.Message) *Message { var m Message; r := wire.NewReader(o.Encode(nil)); _ = m.Decode(&r); m.Claim = o.Claim; return &m }
type oldOwner struct{ Owner }
func (o oldOwner) Send(m *old.Message) bool { return o.Owner.Send(toOurs(m)) }
func (o oldOwner) Apply(e old.Entry) { o.Owner.Apply(Entry(e)) }
func (o oldOwner) LeaderChanged(was old.Standing) { o.Owner.LeaderChanged(Standing(was)) }
var _ proof.Claim
""")
PYTHON
