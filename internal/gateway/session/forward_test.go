package session_test

import (
	"context"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/session"
)

// swampedStore names another holder, and by then has too much of a backlog to start any write.
type swampedStore struct{ nullStore }

func (s *swampedStore) Serve(_ *api.Request, _ *admission.Ticket, done func(*api.Response)) {
	s.controller.SetBacklog(admission.Backlog{Age: time.Hour})
	done(&api.Response{Error: &api.Error{Code: api.Code_CODE_NOT_HOLDER, Holder: 2}})
}

func TestAWriteForAnotherHolderWaitsForOneTurnHere(t *testing.T) {
	store := &swampedStore{nullStore{controller: admission.New(admission.Config{})}}
	defer store.controller.Close()
	forward := func(_ context.Context, _ *api.Request, redirect *api.Error, done func(*api.Response)) {
		done(&api.Response{NodeId: redirect.Holder})
	}
	s := session.New(t.Context(), session.Config{Store: store, Forward: forward})
	put := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: []byte("key")}}}}}
	if err := s.Send(&api.Requests{Requests: []*api.Request{{Batch: put, Id: new(api.RequestID), Forward: true}}}); err != nil {
		t.Fatal(err)
	}
	var answers []*api.Response
	for len(answers) == 0 {
		frame, err := s.Recv()
		if err != nil {
			t.Fatal(err)
		}
		answers = frame.Responses
	}
	if answers[0].NodeId != 2 {
		t.Errorf("the answer is %v, and not the holder's", answers[0])
	}
}

// watchedMemory notes whether it has been freed.
type watchedMemory struct{ freed bool }

func (m *watchedMemory) Free() { m.freed = true }

// The router answers as soon as one attempt succeeds, while others may still be using the request.
func TestAForwardedRequestsMemoryIsNotUsedAgain(t *testing.T) {
	store := &swampedStore{nullStore{controller: admission.New(admission.Config{})}}
	defer store.controller.Close()
	answered := make(chan struct{})
	forward := func(_ context.Context, _ *api.Request, _ *api.Error, done func(*api.Response)) {
		done(&api.Response{Result: new(api.BatchResult)})
		close(answered)
	}
	s, memory := session.New(t.Context(), session.Config{Store: store, Forward: forward}), new(watchedMemory)
	put := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: []byte("key")}}}}}
	frame := &api.Requests{Requests: []*api.Request{{Batch: put, Id: new(api.RequestID), Forward: true}}}
	if err := s.SendIn(frame, session.Memories{memory}); err != nil {
		t.Fatal(err)
	}
	if <-answered; memory.freed {
		t.Error("the request's memory was given to other requests")
	}
}
