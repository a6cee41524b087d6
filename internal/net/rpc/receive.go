package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// ErrNoRoom means that Receive was refused the memory for a request, and has not decoded it.
var ErrNoRoom = errors.New("no memory for the request")

// BadRequestError means that Receive refused a request for its size or its form. It had no
// effect, and every repeat will be refused too.
type BadRequestError struct{ status *status.Status }

func badRequest(code codes.Code, format string, args ...any) error {
	return &BadRequestError{status.Newf(code, format, args...)}
}

func (e *BadRequestError) Error() string { return e.status.Message() }

// GRPCStatus returns the status that gRPC itself gives such a request.
func (e *BadRequestError) GRPCStatus() *status.Status { return e.status }

// errCompressed is the answer to any compressed request.
var errCompressed = badRequest(codes.Unimplemented, "requests cannot be compressed")

// receiveGzip lets a call that is compressed with gzip get as far as Receive, so that its
// service can word the refusal. Otherwise gRPC refuses it before any handler runs.
func receiveGzip() grpc.ServerOption {
	return grpc.RPCDecompressor(noGzip{}) //nolint:staticcheck // Its replacement is global, and compresses responses too.
}

type noGzip struct{}

func (noGzip) Type() string                 { return "gzip" }
func (noGzip) Do(io.Reader) ([]byte, error) { return nil, errCompressed }

// callStream is how gRPC's server reads a call. Its documented hooks run either before a
// request's length is known, or after all of the request has been buffered and decoded.
// The tests of package server fail if a later gRPC takes these methods away.
type callStream interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
	WriteStatus(*status.Status) error
}

var errNoLengths = status.Error(codes.Internal, "this version of gRPC cannot be asked for a request's length")

// readLength returns the length of a call's next message, or io.EOF if it has no more.
func readLength(stream callStream) (int, error) {
	var header [5]byte // a flag for compression, and the length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	size := int(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return 0, errCompressed
	case size > MaxMessage:
		return 0, badRequest(codes.ResourceExhausted, "received message larger than max (%d vs. %d)", size, MaxMessage)
	}
	return size, nil
}

// readEnd follows the request of a call that may have only one.
func readEnd(stream callStream) error {
	if _, err := readLength(stream); err == nil {
		return badRequest(codes.Internal, "the call has more than one request")
	} else if !errors.Is(err, io.EOF) {
		return unreadable(err)
	}
	return nil
}

// ReceiveNext is a server's RecvMsg, but lets admit delay or refuse each message before it is read.
// single means that the call has one request. As with RecvMsg, any error but io.EOF ends the call.
func ReceiveNext(ctx context.Context, into any, single bool, admit func(bytes int) error) error {
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(callStream)
	if !ok {
		return errNoLengths
	}
	size, err := readLength(stream)
	if errors.Is(err, io.EOF) && !single {
		return io.EOF
	}
	if err == nil {
		err = admit(size)
	}
	if err == nil {
		err = readMessage(stream, size, into)
	}
	if err == nil && single {
		err = readEnd(stream)
	}
	if err = unreadable(err); err != nil {
		_ = stream.WriteStatus(status.Convert(err)) // It fails only if the call has ended already.
	}
	return err
}

func readMessage(stream callStream, size int, into any) error {
	data, err := stream.Read(size)
	if err != nil {
		return err
	}
	defer data.Free()
	return codec{serving: true}.Unmarshal(data, into)
}

// Receive reads and decodes the request of a unary call, in place of gRPC. It asks claim for
// the request's bytes before it reads them, and for what decoding adds before it decodes.
func Receive(ctx context.Context, into any, claim func(bytes int) bool) error {
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(callStream)
	if !ok {
		return errNoLengths
	}
	size, err := readLength(stream)
	if err != nil {
		return unreadable(err)
	}
	data, err := readClaiming(stream, size, claim)
	if err != nil {
		return err
	}
	buf := data.MaterializeToBuffer(buffers)
	data.Free()
	defer buf.Free()
	if err := readEnd(stream); err != nil {
		return err
	}
	m, err := methodsOf(into)
	if err != nil {
		return unreadable(err)
	}
	decoded, err := decodedBytes(buf.ReadOnlyData(), into.(proto.Message))
	if err != nil {
		return malformed(err)
	}
	if !claim(decoded) {
		return ErrNoRoom
	}
	if err := m.UnmarshalVT(buf.ReadOnlyData()); err != nil {
		return malformed(err)
	}
	return nil
}

// firstClaim is the most that is claimed on the word of a request's length alone.
const firstClaim = 32 << 10

// readClaiming reads a request in pieces that double. A caller that announces a large one and
// never sends it then takes next to no memory from the others.
func readClaiming(stream callStream, size int, claim func(bytes int) bool) (data mem.BufferSlice, err error) {
	for read := 0; read < size; {
		length := min(size-read, max(read, firstClaim))
		if !claim(length) {
			data.Free()
			return nil, ErrNoRoom
		}
		piece, err := stream.Read(length)
		if err != nil {
			data.Free()
			return nil, unreadable(err)
		}
		if read += length; data == nil {
			data = piece
		} else {
			data = append(data, piece...)
		}
	}
	return data, nil
}

func malformed(err error) error {
	return badRequest(codes.Internal, "cannot read the request: %v", err)
}

// unreadable gives err the code that gRPC would. It keeps that of a call that has ended.
func unreadable(err error) error {
	if _, coded := status.FromError(err); coded {
		return err
	}
	return status.Errorf(codes.Internal, "cannot read the request: %v", err)
}
