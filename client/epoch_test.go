package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// inEpoch answers as a range of every key in the given recovery epoch, but never heeds the caller's.
func inEpoch(epoch uint64) intercept {
	return func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
		serve(func(resp *api.Response) {
			if resp.RecoveryEpoch = epoch; epoch > req.RecoveryEpoch {
				resp.EpochSpan = &api.EpochSpan{Epoch: epoch}
			}
			done(resp)
		})
	}
}

func TestAClientThatHasSeenARecoveryEpochTakesNoAnswerFromALowerOne(t *testing.T) {
	c, kv := start(t)
	holder := c.nodes[1]
	holder.set(false, inEpoch(200))
	result, err := kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "the epoch", result.RecoveryEpoch, 200)

	holder.set(false, inEpoch(100))
	holder.requests()
	for outcome, batch := range map[error]client.Batch{
		client.ErrUnavailable:    {Then: []client.Op{client.Get("k")}},
		client.ErrOutcomeUnknown: increment,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = kv.Do(ctx, batch)
		cancel()
		wantError(t, err, outcome)
	}
	for _, req := range holder.requests() {
		want(t, "the epoch that the superseded holder is told of", req.RecoveryEpoch, 200)
	}

	holder.set(false, inEpoch(300))
	result, err = kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "the epoch after another recovery", result.RecoveryEpoch, 300)
}

// superseded answers as a replica of epoch 0 does, and hands over the proof that stops it.
func superseded(stopped chan<- *api.EpochSpan) intercept {
	return func(req *api.Request, done func(*api.Response), _ func(func(*api.Response))) {
		if req.ProvedEpoch != nil {
			select {
			case stopped <- req.ProvedEpoch:
			default:
			}
		}
		done(&api.Response{Error: &api.Error{Code: api.Code_CODE_OLDER_EPOCH}})
	}
}

func TestAClientProvesItsEpochToAReplicaInAnOlderOne(t *testing.T) {
	c, kv := start(t)
	holder := c.nodes[1]
	holder.set(false, inEpoch(200))
	for range 2 {
		_, err := kv.Do(t.Context(), increment)
		wantError(t, err, nil)
	}
	for _, req := range holder.requests() {
		want(t, "a proof where none was needed", req.ProvedEpoch != nil || req.WantEpochSpan, false)
	}

	stopped := make(chan *api.EpochSpan, 1)
	holder.set(false, superseded(stopped))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := kv.Get(ctx, "k")
	wantError(t, err, client.ErrUnavailable)
	select {
	case proof := <-stopped:
		want(t, "the proved epoch", proof.Epoch, 200)
	default:
		t.Error("the holder's node was sent no proof that it believed")
	}
}

func TestAClientThatKnowsAnEpochOnlyFromADescriptorRefusesAnOlderReplicaAndCannotStopIt(t *testing.T) {
	c, kv := start(t)
	var recovered ranges.Descriptor
	c.change(func() { recovered = *c.at("k").desc })
	recovered.Generation, recovered.Recoveries = 200, []ranges.Recovery{{Epoch: 200}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// A client that had a proof would send it with its second attempt that names the epoch.
	stopped, named := make(chan *api.EpochSpan, 1), make(chan struct{}, 2)
	for _, n := range c.nodes {
		n.set(false, func(req *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
			if req.RecoveryEpoch == 0 {
				done(&api.Response{Error: &api.Error{Code: api.Code_CODE_NOT_HOLDER, Range: recovered.Proto(), Holder: 1}})
				return
			}
			select {
			case named <- struct{}{}:
			default:
				cancel()
			}
			superseded(stopped)(req, done, serve)
		})
	}
	if _, err := kv.Get(ctx, "k"); err == nil {
		t.Error("the read was answered")
	}
	want(t, "the attempts that named the epoch", len(named), cap(named))
	var bug error
	if len(stopped) == 0 {
		bug = errors.New("the client has no proof of the epoch, so the older replica goes on serving others")
	}
	known.Limit(t, "overlooked-majority-serves-on", bug)
}
