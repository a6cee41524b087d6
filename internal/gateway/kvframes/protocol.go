// Package kvframes carries KV.Locate and KV.Stream in plain frames, which cost both ends less
// CPU and memory than gRPC. The messages, the checks and the errors are those of the gRPC service.
//
// A connection takes any number of lookups, one at a time, and may then become a stream for the
// rest of its life. docs/formats.md gives the bytes.
package kvframes

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// kind is the first byte of every frame.
type kind byte

const (
	// kindLocate and kindStream begin a call, and are followed by the length of the ID of the
	// cluster that it is for, and that ID. A LocateRequest follows kindLocate's, and the client's release kindStream's.
	kindLocate kind = 1
	kindStream kind = 2
	// kindMessage is followed by the call's next message.
	kindMessage kind = 3
	// kindError is followed by a gRPC status. It ends a lookup, or a stream and its connection.
	kindError kind = 4
)

// keptBuffer is the most memory for frames that a node keeps for a connection between them.
const keptBuffer = 16 << 10

var errMalformed = errors.New("malformed frame")

// message has vtprotobuf's methods.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// send writes head and then m as one frame. It returns once the socket has taken it, which
// bounds what a reader that has stopped can make this end keep.
func send(conn *framed.Conn, head []byte, m message) error {
	if err := write(conn, head, m); err != nil || conn.Backlog() == 0 {
		return err
	}
	return conn.AwaitBacklog(0)
}

// write is send without the wait.
func write(conn *framed.Conn, head []byte, m message) error {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	size := framed.Headroom + len(head) + m.SizeVT()
	*buf = slices.Grow((*buf)[:0], size)[:size]
	copy((*buf)[framed.Headroom:], head)
	if _, err := m.MarshalToSizedBufferVT(*buf); err != nil {
		return err
	}
	return conn.SendInPlace(*buf)
}

var messageHead = []byte{byte(kindMessage)}

func sendError(conn *framed.Conn, cause error) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend([]byte{byte(kindError)}, status.Convert(cause).Proto())
	if err != nil {
		return err
	}
	return errors.Join(conn.Send(frame), conn.AwaitBacklog(0))
}

// receiver reads one connection's frames into memory that it uses again.
type receiver struct {
	conn *framed.Conn
	buf  []byte
	// keep bounds that memory.
	keep int
}

// next returns a frame, which lasts until the next call.
func (r *receiver) next() (kind, []byte, error) { return r.nextUpTo(rpc.MaxMessage) }

func (r *receiver) nextUpTo(limit int) (kind, []byte, error) {
	frame, err := r.conn.Receive(r.buf, limit)
	if err != nil {
		return 0, nil, err
	}
	if len(frame) == 0 {
		return 0, nil, errMalformed
	}
	if cap(frame) <= r.keep {
		r.buf = frame
	}
	return kind(frame[0]), frame[1:], nil
}

// messageIn returns the message in a frame, or the error that it carries.
func messageIn(k kind, body []byte) ([]byte, error) {
	switch k {
	case kindMessage:
		return body, nil
	case kindError:
		var failure spb.Status
		if proto.Unmarshal(body, &failure) == nil && failure.Code != 0 {
			return nil, status.ErrorProto(&failure)
		}
	}
	return nil, fmt.Errorf("%w of kind %d", errMalformed, k)
}
