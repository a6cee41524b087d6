package ranges

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// ErrBadChange means that a split or membership step does not fit the range as
// it now is.
var ErrBadChange = errors.New("change does not fit the range")

// StepKind is one of the four steps that change a range's membership.
type StepKind uint8

// A replica moves in three steps: AddLearner, then EnterJoint once it has
// caught up, then LeaveJoint. Voters change only through a joint configuration,
// so the range can lose a region at any moment of the move.
const (
	AddLearner StepKind = iota + 1
	RemoveLearner
	EnterJoint
	LeaveJoint
)

// Step is one change of membership.
type Step struct {
	Kind StepKind
	// Node is the learner to add or remove, or with EnterJoint to promote.
	// EnterJoint may leave it zero.
	Node NodeID
	// Region is the new learner's.
	Region string
	// Outgoing is the voter that EnterJoint retires, or zero.
	Outgoing NodeID
}

// After returns the descriptor that follows d by step.
func (d *Descriptor) After(step Step) (*Descriptor, error) {
	next := *d
	next.Generation++
	next.Replicas = slices.Clone(d.Replicas)
	if d.Joint() != (step.Kind == LeaveJoint) || !next.take(step) {
		return nil, fmt.Errorf("%w: range %d has replicas %v, and the step is %+v", ErrBadChange, d.ID, d.Replicas, step)
	}
	return &next, nil
}

func (d *Descriptor) take(step Step) bool {
	switch step.Kind {
	case AddLearner:
		if _, member := d.On(step.Node); member || step.Node == 0 {
			return false
		}
		d.Replicas = append(d.Replicas, Replica{ID: d.NextReplica, Node: step.Node, Region: step.Region, Role: api.Role_ROLE_LEARNER})
		d.NextReplica++
		return true
	case RemoveLearner:
		r, member := d.On(step.Node)
		d.Replicas = slices.DeleteFunc(d.Replicas, func(other Replica) bool { return other == r })
		return member && !r.Votes()
	case EnterJoint:
		return (step.Node == 0 || d.recast(step.Node, api.Role_ROLE_LEARNER, api.Role_ROLE_INCOMING)) &&
			(step.Outgoing == 0 || d.recast(step.Outgoing, api.Role_ROLE_VOTER, api.Role_ROLE_OUTGOING)) &&
			d.Joint() && d.Majority(func(Replica) bool { return true })
	case LeaveJoint:
		d.Replicas = slices.DeleteFunc(d.Replicas, func(r Replica) bool { return r.Role == api.Role_ROLE_OUTGOING })
		for _, r := range d.Replicas {
			d.recast(r.Node, api.Role_ROLE_INCOMING, api.Role_ROLE_VOTER)
		}
		return true
	}
	return false
}

func (d *Descriptor) recast(node NodeID, from, to api.Role) bool {
	i := slices.IndexFunc(d.Replicas, func(r Replica) bool { return r.Node == node && r.Role == from })
	if i >= 0 {
		d.Replicas[i].Role = to
	}
	return i >= 0
}

// Split returns the two halves of d. The right one is named rightID and starts
// at key, which must begin a key group.
func (d *Descriptor) Split(key []byte, rightID ID) (left, right *Descriptor, err error) {
	switch {
	case !d.Span.Contains(key) || bytes.Equal(key, d.Span.Start):
		return nil, nil, fmt.Errorf("%w: %q is not inside range %d %v", ErrBadChange, key, d.ID, d.Span)
	case len(keys.Group(key)) != len(key):
		return nil, nil, fmt.Errorf("%w: %q is inside key group %q", ErrBadChange, key, keys.Group(key))
	case d.Joint():
		return nil, nil, fmt.Errorf("%w: range %d is changing its voters", ErrBadChange, d.ID)
	}
	l, r := *d, *d
	l.Generation++
	r.Generation++
	key = slices.Clone(key)
	l.Span.End, r.Span.Start, r.ID, r.Provisional = key, key, rightID, false
	if l.EndSince = 0; d.Merged != 0 {
		l.EndSince = l.Generation
	}
	return &l, &r, nil
}
