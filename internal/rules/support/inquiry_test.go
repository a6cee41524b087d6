package support

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func TestFree(t *testing.T) {
	const voter, learner, in, out = api.Role_ROLE_VOTER, api.Role_ROLE_LEARNER, api.Role_ROLE_INCOMING, api.Role_ROLE_OUTGOING
	for _, c := range []struct {
		name  string
		roles []api.Role
		// due is for each replica, and zero for no answer.
		due  []clock.Mono
		want clock.Mono
	}{
		{"the third of five", []api.Role{voter, voter, voter, voter, voter}, []clock.Mono{0, 40, 10, 30, 20}, 30},
		{"two of five", []api.Role{voter, voter, voter, voter, voter}, []clock.Mono{0, 0, 0, 30, 20}, clock.Never},
		{"a learner is no voter", []api.Role{voter, voter, voter, learner}, []clock.Mono{0, 0, 10, 10}, clock.Never},
		{"both halves of a joint configuration", []api.Role{voter, voter, in, out}, []clock.Mono{0, 10, 10, 50}, 50},
	} {
		desc, inquiry := new(ranges.Descriptor), Inquiry{Question: about(1)}
		for i, role := range c.roles {
			id := ranges.ReplicaID(i + 1)
			desc.Replicas = append(desc.Replicas, ranges.Replica{ID: id, Role: role})
			if c.due[i] != 0 {
				inquiry.Hear(about(1), id, c.due[i])
			}
		}
		if got := inquiry.Free(desc, nil); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}

func TestAnswerCountsOnlyForItsOwnQuestion(t *testing.T) {
	for name, change := range map[string]func(*Question){
		"an earlier term":   func(q *Question) { q.Term-- },
		"another candidate": func(q *Question) { q.Asker++ },
		"another holder":    func(q *Question) { q.About.Process++ },
	} {
		inquiry, q := Inquiry{Question: about(1)}, about(1)
		if change(&q); inquiry.Hear(q, 3, 10) || inquiry.Due(3) != clock.Never {
			t.Errorf("an answer for %s counted", name)
		}
	}
}

func TestVotersSoonestAnswerStands(t *testing.T) {
	inquiry := Inquiry{Question: about(1)}
	for _, due := range []clock.Mono{30, 10, 20} {
		inquiry.Hear(about(1), 3, due)
	}
	if got := inquiry.Due(3); got != 10 {
		t.Errorf("it is due at %d", got)
	}
}
