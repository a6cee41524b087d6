package session_test

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/gateway/session"
)

// nullStore answers at once, and allocates nothing.
type nullStore struct {
	controller *admission.Controller
	responses  [frameRequests]api.Response
}

const frameRequests = 8

func (s *nullStore) Admission() *admission.Controller { return s.controller }
func (*nullStore) Working() bool                      { return true }
func (*nullStore) Now() clock.Wall                    { return 0 }

func (s *nullStore) Serve(req *api.Request, _ *admission.Ticket, done func(*api.Response)) {
	done(&s.responses[req.Tag])
}

// BenchmarkFrame measures what a session and its controller add to a frame of requests.
func BenchmarkFrame(b *testing.B) {
	store := &nullStore{controller: admission.New(admission.Config{})}
	defer store.controller.Close()
	s, frame := session.New(b.Context(), session.Config{Store: store}), new(api.Requests)
	for tag := range uint64(frameRequests) {
		frame.Requests = append(frame.Requests, &api.Request{Tag: tag})
	}
	b.ReportAllocs()
	for b.Loop() {
		err := s.Send(frame)
		for left := frameRequests; left > 0 && err == nil; {
			var answers *api.Responses
			answers, err = s.Recv()
			left -= len(answers.GetResponses())
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
