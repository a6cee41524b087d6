package ledger

import (
	"context"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// RetentionPolicy says when the entries of some accounts leave the cluster, and where to.
type RetentionPolicy struct {
	// Prefix starts the keys of the accounts, such as "east/". The longest that fits an account holds for it.
	Prefix string
	// Hot is how long after its commit an entry stays, in whole seconds. Zero is for ever.
	Hot time.Duration
	// Cold is s3://BUCKET/PATH, or the absolute path of a directory that all nodes share. It is empty if Hot is zero.
	Cold string
}

// Retention is the policies, and what the nodes have done about them.
type Retention struct {
	Policies []RetentionPolicy
	// Nodes is empty until a policy has been set.
	Nodes []RetentionNode
}

// RetentionNode is what one node has moved out of the cluster since it started.
type RetentionNode struct {
	Node                          uint32
	Entries, Objects, ObjectBytes int64
	// Passed is when its latest complete pass under the present policies began. It is zero until there has been one.
	Passed time.Time
	// Obstacle says why its latest pass has left entries behind, or why it cannot be asked.
	Obstacle string
}

// SetRetention adds a policy, or replaces the one with the same prefix. The nodes then move old entries in the
// background. No answer changes, but one that needs such an entry can fail with ErrColdUnavailable. It needs an admin's certificate.
func (l *Ledger) SetRetention(ctx context.Context, p RetentionPolicy) (Retention, error) {
	if p.Hot%time.Second != 0 {
		return Retention{}, fmt.Errorf("%w: entries stay for a whole number of seconds, not %v", ErrInvalid, p.Hot)
	}
	return l.callRetention(ctx, &api.RetentionPolicy{Prefix: p.Prefix, HotSeconds: int64(p.Hot / time.Second), Cold: p.Cold})
}

// Retention returns the policies, and asks every node what it has moved. It needs an admin's certificate.
func (l *Ledger) Retention(ctx context.Context) (Retention, error) { return l.callRetention(ctx, nil) }

func (l *Ledger) callRetention(ctx context.Context, set *api.RetentionPolicy) (r Retention, _ error) {
	reply, err := l.sendRetention(ctx, set)
	for _, p := range reply.GetPolicies() {
		r.Policies = append(r.Policies, RetentionPolicy{Prefix: p.Prefix, Hot: time.Duration(p.HotSeconds) * time.Second, Cold: p.Cold})
	}
	for _, n := range reply.GetNodes() {
		node := RetentionNode{Node: n.Node, Entries: n.Entries, Objects: n.Objects, ObjectBytes: n.ObjectBytes, Obstacle: n.Obstacle}
		if n.PassedUnixMilli != 0 {
			node.Passed = time.UnixMilli(n.PassedUnixMilli).UTC()
		}
		r.Nodes = append(r.Nodes, node)
	}
	return r, err
}

func (l *Ledger) sendRetention(ctx context.Context, set *api.RetentionPolicy) (*api.Retention, error) {
	if err := l.needDates(ctx); err != nil {
		return nil, err
	}
	call := &api.LedgerCall{Call: &api.LedgerCall_Retention{Retention: &api.RetentionCall{Set: set}}}
	op := &api.LedgerOp{Account: []byte(account.RetentionKey), Call: &api.LedgerOp_Whole{Whole: call}}
	result, err := l.kv.Do(ctx, batchOf(ctx, op))
	found, _, err := outcomeOf(op, result, err)
	return found.GetReply().GetRetention(), err
}

// SendRetention is SetRetention, or Retention if set is nil, in the service's messages.
func (s Server) SendRetention(ctx context.Context, set *api.RetentionPolicy) (*api.Retention, error) {
	return s.l.sendRetention(ctx, set)
}

// UseCold comes before the server's first call.
func (s Server) UseCold(c Cold) { s.l.cold = c }

func (s Server) retention(ctx context.Context, call *api.RetentionCall) (*api.Retention, error) {
	if s.l.cold == nil {
		return nil, fmt.Errorf("%w: this node does not know the call", ErrInvalid)
	}
	return s.l.cold.Call(ctx, call)
}
