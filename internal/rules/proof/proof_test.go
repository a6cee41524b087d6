package proof

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

var (
	first  = NewIncarnation(1<<10, true)
	second = NewIncarnation(2<<10, false)
	third  = NewIncarnation(3<<10, false)
)

// describe makes a range with one replica for each letter: a voter, an incoming or outgoing one, or a learner.
func describe(roles string) *ranges.Descriptor {
	desc := new(ranges.Descriptor)
	for i, letter := range roles {
		role := map[rune]api.Role{'v': api.Role_ROLE_VOTER, 'i': api.Role_ROLE_INCOMING, 'o': api.Role_ROLE_OUTGOING, 'l': api.Role_ROLE_LEARNER}[letter]
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: ranges.NodeID(i + 1), Role: role})
	}
	return desc
}

func TestQuorum(t *testing.T) {
	for _, c := range []struct {
		name string
		// Each replica is proved, unproved, a copy, or absent.
		roles, weights string
		want           bool
	}{
		{"three proved", "vvvvv", "ppp--", true},
		{"two proved and one that has rebooted", "vvvvv", "ppu--", false},
		{"two proved and two that have rebooted", "vvvvv", "ppuu-", false},
		{"every voter after a power cut", "vvvvv", "uuuuu", true},
		{"a learner need not answer", "vvvvvl", "uuuuu-", true},
		{"a learner does not count", "vvvvvl", "pp---p", false},
		{"every voter, with two copies", "vvvvv", "ccuuu", true},
		{"every voter, with three copies", "vvvvv", "cccpp", false},
		{"half of four are proved", "vvvv", "ppu-", false},
		{"a sole voter", "v", "u", true},
		{"a proved majority of the old half only", "ovvvvi", "ppp--u", false},
		{"a proved majority of both halves", "ovvvvi", "ppp--p", true},
		{"a proved old half and a unanimous new one", "ovvvvi", "pppuuu", true},
		{"only the new half is unanimous", "ovvvvi", "-uuuuu", false},
	} {
		desc := describe(c.roles)
		weigh := func(member ranges.Replica) Weight {
			return map[byte]Weight{'p': Proved, 'u': Unproved, 'c': Copied, '-': Absent}[c.weights[member.ID-1]]
		}
		var doubts Doubts
		for _, member := range desc.Replicas {
			if w := weigh(member); w == Unproved || w == Copied {
				doubts = append(doubts, Doubt{member.ID, w})
			}
		}
		byDoubts := doubts.Quorum(desc, func(member ranges.Replica) bool { return weigh(member) != Absent })
		if got := Quorum(desc, weigh); got != c.want || byDoubts != c.want {
			t.Errorf("%s: Quorum says %t, and Doubts.Quorum says %t", c.name, got, byDoubts)
		}
	}
}

func TestWhoCountsAndWhoNeedsAName(t *testing.T) {
	strict, upgraded := Roll{Strict: true}, Roll{}
	named := strict.With([]Name{{1, second}}, describe("vvv"))
	for _, c := range []struct {
		name    string
		roll    Roll
		claim   Claim
		pending []Name
		want    Weight
		lacks   bool
	}{
		{"a node that has never rebooted", strict, Claim{Incarnation: first}, nil, Proved, false},
		{"one that has", strict, Claim{Incarnation: second}, nil, Unproved, true},
		{"its name has not committed", strict, Claim{Incarnation: second}, []Name{{1, second}}, Unproved, false},
		{"its name has committed", named, Claim{Incarnation: second}, nil, Proved, false},
		{"it has rebooted again", named, Claim{Incarnation: third}, nil, Unproved, true},
		{"the original of a copy that has been named", named, Claim{Incarnation: first}, nil, Unproved, true},
		{"the log names a successor", named, Claim{Incarnation: second}, []Name{{1, third}}, Unproved, true},
		{"the log names a successor, and then it again", named, Claim{Incarnation: second}, []Name{{1, third}, {1, second}}, Unproved, false},
		{"the log names another replica", named, Claim{Incarnation: second}, []Name{{2, third}}, Proved, false},
		{"a known copy", named, Claim{Incarnation: third, Copy: true}, nil, Copied, true},
		{"one that the caller counts in any case", named, Claim{Incarnation: third, Trusted: true}, nil, Proved, true},
		{"a confirmed disk is for the caller to judge", named, Claim{Incarnation: third, Confirmed: true}, nil, Unproved, true},
		{"a migrated range that has no names yet", upgraded, Claim{Incarnation: second}, nil, Unproved, true},
		{"it reboots while its first name commits", upgraded, Claim{Incarnation: third}, []Name{{1, second}}, Unproved, true},
		{"a node whose claim is not known", strict, Claim{}, nil, Unproved, false},
	} {
		if got, lacks := c.roll.Weigh(1, c.claim, c.pending), c.roll.Lacks(ranges.Replica{ID: 1}, c.claim.Incarnation, c.pending); got != c.want || lacks != c.lacks {
			t.Errorf("%s: its weight is %d, and Lacks says %t", c.name, got, lacks)
		}
	}
}

func TestARollKeepsOnlyMembers(t *testing.T) {
	roll := Roll{}.With([]Name{{1, second}, {3, second}}, describe("vvv")).With([]Name{{2, third}}, describe("vv"))
	if roll.Of(1) != second || roll.Of(2) != third || roll.Of(3) != 0 {
		t.Errorf("the roll is %+v", roll)
	}
}

func TestARebuiltRangeKeepsItsNodesNames(t *testing.T) {
	old := describe("vvv")
	next := &ranges.Descriptor{Replicas: []ranges.Replica{{ID: 7, Node: 2}, {ID: 8, Node: 3}, {ID: 9, Node: 4}}}
	roll := Roll{}.With([]Name{{1, third}, {2, second}}, old).Carry(old, next)
	if !roll.Strict || roll.Of(7) != second || roll.Of(8) != 0 || roll.Of(9) != 0 {
		t.Errorf("the roll is %+v", roll)
	}
	if roll := (Roll{}).Carry(old, next); roll != (Roll{}) {
		t.Errorf("with no names, the roll is %+v", roll)
	}
}

func TestATrustedDiskOfThePreviousReleaseProvesNothing(t *testing.T) {
	r := wire.NewReader(append(wire.Append(nil, second), 1, 0, finalizingBit))
	if got := ReadClaim(&r); got != (Claim{Incarnation: second}) || r.Err() != nil {
		t.Errorf("the claim reads as %+v, with error %v", got, r.Err())
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(Roll{Strict: true}.With([]Name{{1, second}, {2, third}}, describe("vv")).Append(nil))
	f.Add(Claim{Incarnation: second, Confirmed: true}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if roll, err := DecodeRoll(data); err == nil {
			roll.Of(1)
			encoded := roll.Append(nil)
			if again, err := DecodeRoll(encoded); err != nil || again != roll || len(encoded) != roll.EncodedLen() {
				t.Errorf("%+v came back as %+v, with error %v", roll, again, err)
			}
		}
		r := wire.NewReader(data)
		claim := ReadClaim(&r)
		if r = wire.NewReader(claim.Append(nil)); ReadClaim(&r) != claim || r.Err() != nil {
			t.Errorf("%+v did not come back", claim)
		}
	})
}
