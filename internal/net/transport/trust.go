package transport

import (
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// trustKey names the callee's Trust.Latest in the header of its answer.
	trustKey = "leasekeeper-trust"
	// trustBearer is no node. The caller's Trust.Latest is sent as hearsay of it, which earlier releases pass over.
	trustBearer ranges.NodeID = 0
)

// Trust is a node's knowledge of the last start of any member with its disk trusted. A node that was down
// at the time must learn of it before it lets anything replace its data. The zero Trust knows and learns nothing.
type Trust struct {
	Latest func() ranges.ProcessID
	// Hear must not block.
	Hear func(ranges.ProcessID)
}

func (t Trust) latest() ranges.ProcessID {
	if t.Latest == nil {
		return 0
	}
	return t.Latest()
}

func (t Trust) hear(start ranges.ProcessID) {
	if t.Hear != nil {
		t.Hear(start)
	}
}

func (t Trust) addTo(header metadata.MD) metadata.MD {
	if start := t.latest(); start != 0 {
		header.Set(trustKey, strconv.FormatUint(uint64(start), 10))
	}
	return header
}

func (t Trust) hearHeader(header metadata.MD) {
	for _, text := range header.Get(trustKey) {
		if start, err := strconv.ParseUint(text, 10, 64); err == nil {
			t.hear(ranges.ProcessID(start))
		}
	}
}

// trustStream heeds the callee's header before it returns the first message.
type trustStream struct {
	grpc.ClientStream
	trust Trust
	heard bool
}

func (s *trustStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if err == nil && !s.heard {
		header, _ := s.Header() // It came before the message.
		s.trust.hearHeader(header)
		s.heard = true
	}
	return err
}
