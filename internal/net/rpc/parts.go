package rpc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Limits on one message to a server. Its size alone does not bound what decoding it
// takes: an empty inner message is two bytes long, and takes up to 200 in memory.
const (
	// maxInner is about 50 MB once decoded. The largest valid batch has 20,000.
	maxInner = 1 << 18
	// maxListed bounds the strings and numbers in lists, which take up to 24 bytes each.
	maxListed = 1 << 20
	// maxNesting is the standard decoder's limit. vtprotobuf's has none, and takes up to
	// 100 times a message's size in stack, so one of 10 MiB could end the process.
	maxNesting = 10_000

	// maxUncounted is too short to pass maxInner or maxListed, or to overflow the stack.
	maxUncounted = 2 * maxInner

	innerBytes, listedBytes = 200, 24
	// minCosted is the shortest message whose parts are worth counting for their memory.
	minCosted = 4 << 10
	// costlyBytes is twice what the largest valid batch takes once decoded.
	costlyBytes = 8 << 20
)

var (
	errTooManyInner  = fmt.Errorf("it holds more than the limit of %d messages: send it in parts", maxInner)
	errTooManyListed = fmt.Errorf("its lists hold more than the limit of %d values: send it in parts", maxListed)
	errTooDeep       = fmt.Errorf("its messages are nested past the limit of %d", maxNesting)
)

// decodingCostly has a slot for each costly message that may be decoded at once. Goroutines take
// turns, so otherwise every stream could be partway through one.
var decodingCostly = make(chan struct{}, 2)

// Decode decodes a caller's data, or refuses it if that would take a server too much memory or stack.
func Decode(data []byte, into proto.Message) error {
	m, err := methodsOf(into)
	if err != nil {
		return err
	}
	if len(data)/2*innerBytes >= costlyBytes {
		decoded, err := decodedBytes(data, into)
		if err != nil {
			return err
		}
		if decoded >= costlyBytes {
			decodingCostly <- struct{}{}
			defer func() { <-decodingCostly }()
		}
	}
	return m.UnmarshalVT(data)
}

// Sifted is given to a server stream's RecvMsg in place of Message, to drop parts of it unread.
type Sifted struct {
	Message proto.Message
	// Sift returns what is to be decoded of data, which it must neither change nor keep.
	Sift func(data []byte) []byte
}

// Decode decodes what Sift leaves of data.
func (s *Sifted) Decode(data []byte) error { return Decode(s.Sift(data), s.Message) }

// decodedBytes returns the most that data's parts add to its size once decoded, or the limit that it passes.
func decodedBytes(data []byte, m proto.Message) (int, error) {
	if len(data) < minCosted {
		return 0, nil
	}
	var p parts
	err := p.count(data, m.ProtoReflect().Descriptor(), 1)
	if err != nil && len(data) <= maxUncounted {
		return len(data) / 2 * innerBytes, nil // It is safe to decode, which gives a better error.
	}
	return p.inner*innerBytes + p.listed*listedBytes, err
}

// parts counts what an encoded message holds, without allocating.
type parts struct{ inner, listed int }

// count stops at the first limit that data passes.
func (p *parts) count(data []byte, of protoreflect.MessageDescriptor, depth int) error {
	if depth > maxNesting {
		return errTooDeep
	}
	for fields := of.Fields(); len(data) > 0; {
		number, kind, length := protowire.ConsumeField(data)
		if length < 0 {
			return protowire.ParseError(length)
		}
		var content []byte
		if kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			content, _ = protowire.ConsumeBytes(data[tag:])
		}
		if err := p.countField(content, fields.ByNumber(number), depth); err != nil {
			return err
		}
		data = data[length:]
	}
	return nil
}

// countField takes a nil field if it is unknown. Those are kept as they came.
func (p *parts) countField(content []byte, field protoreflect.FieldDescriptor, depth int) error {
	switch {
	case field == nil:
	case field.Message() != nil:
		p.inner++
		if p.inner > maxInner {
			return errTooManyInner
		}
		return p.count(content, field.Message(), depth+1)
	case !field.IsList():
	case field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind:
		p.listed++
	default:
		p.listed += max(len(content), 1) // A packed number may be one byte long.
	}
	if p.listed > maxListed {
		return errTooManyListed
	}
	return nil
}
