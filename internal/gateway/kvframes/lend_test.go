package kvframes

import (
	"net"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/driver/drivertest"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/gateway/session"
	"tallybrook.example/leasekeeper/internal/net/framed"
)

// unreachedStore is that of a session which forbids every request.
type unreachedStore struct {
	session.Store
	controller *admission.Controller
}

func (s unreachedStore) Admission() *admission.Controller { return s.controller }
func (unreachedStore) Working() bool                      { return true }
func (unreachedStore) Now() clock.Wall                    { return 0 }

func connected(t *testing.T) (near, far *framed.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	open := func(raw net.Conn, err error) (conn *framed.Conn) {
		if err == nil {
			conn, err = framed.Server(t.Context(), raw, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(conn.Close)
		return conn
	}
	return open(net.Dial("tcp", listener.Addr().String())), open(listener.Accept())
}

func TestALoanThatEndsWithinAFrameTakesEachRequestOnce(t *testing.T) {
	store := unreachedStore{controller: admission.New(admission.Config{})}
	defer store.controller.Close()
	forbid := func(*api.Request) (*api.Response, session.Prerequisite) {
		return session.Refusal(api.Code_CODE_INVALID, ""), nil
	}
	run := session.New(t.Context(), session.Config{Store: store, Forbid: forbid})
	near, far := connected(t)
	stream := &serverStream{ctx: t.Context(), in: admitter{receiver: receiver{conn: far}, inbox: quota.NewInbox()}, driver: drivertest.Start(t, store.controller)}
	go stream.Drive(session.Ends{Session: run, Name: func(*api.Requests) {}, Send: func(*api.Responses) error { return nil }}) //nolint:errcheck // It ends with the connection.

	// Nobody takes the refusals yet, so the session fills up within the second frame. The last
	// is too long for the driver, so that the stream's own goroutine takes it.
	const each, lastTag = 20_000, 1
	many := &api.Requests{Requests: slices.Repeat([]*api.Request{{}}, each)}
	last := &api.Requests{Requests: []*api.Request{{Tag: lastTag, Id: &api.RequestID{Nonce: make([]byte, longestLentFrame)}}}}
	for _, frame := range []*api.Requests{many, many, last} {
		if err := write(near, messageHead, frame); err != nil {
			t.Fatal(err)
		}
	}
	for !run.Full() {
		time.Sleep(time.Millisecond)
	}
	// A backlog keeps the stream from being lent again, so every response comes here.
	if err := far.Send(make([]byte, 32<<20)); err != nil {
		t.Fatal(err)
	}
	answered := 0
	for ended := false; !ended; {
		frame, err := run.Recv()
		if err != nil {
			t.Fatal(err)
		}
		answered += len(frame.Responses)
		ended = slices.ContainsFunc(frame.Responses, func(resp *api.Response) bool { return resp.Tag == lastTag })
	}
	if answered != 2*each+1 {
		t.Errorf("%d requests got %d responses", 2*each+1, answered)
	}
}
