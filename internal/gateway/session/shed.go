package session

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
)

// These are the numbers of the fields that Shed reads: one of api.Requests, and three of api.Request.
const (
	requestsField                     protowire.Number = 1
	tagField, spaceField, urgentField protowire.Number = 1, 4, 70
)

// Shed takes an encoded api.Requests, refuses the requests that are beyond the sender's window,
// and returns the frame without them. It never blocks, and does not change frame.
//
// Decoding a request costs a good part of what serving it does, so a node that decoded all that
// it refuses could be left with no time for anything else.
func (s *Session) Shed(frame []byte) []byte {
	room, enforced := s.client.Room()
	if !enforced {
		return frame
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended || s.full() {
		return frame // Send waits until even a refusal has room.
	}
	kept, tags := cut(frame, room, unreadResponses)
	if len(tags) == 0 {
		return frame
	}
	refusals, why, total := make([]api.Response, len(tags)), s.controller.RefuseMany(admission.BeyondWindow, len(tags)), 0
	for i, tag := range tags {
		resp := &refusals[i]
		resp.Tag, resp.Error = tag, why
		cost := admission.ResponseCost(resp.SizeVT())
		s.replies.queue.push(reply{resp, cost})
		total += cost
	}
	s.replies.queued += total
	s.client.Hold(total)
	s.wake()
	return kept
}

// cut takes the requests that follow the first room out of an encoded frame, up to most of them,
// and returns their tags. It leaves whatever needs no room, or is malformed, to the decoder.
func cut(frame []byte, room, most int) (kept []byte, tags []uint64) {
	from := 0 // The bytes from here on have been neither copied nor cut.
	for at := 0; at < len(frame) && len(tags) < most; {
		number, kind, content, length := nextField(frame[at:])
		if length < 0 {
			break
		}
		if number == requestsField && kind == protowire.BytesType {
			request, _ := protowire.ConsumeBytes(content)
			if tag, counts := needsRoom(request); counts && room > 0 {
				room--
			} else if counts {
				kept, tags, from = append(kept, frame[from:at]...), append(tags, tag), at+length
			}
		}
		at += length
	}
	if from == 0 {
		return frame, nil
	}
	return append(kept, frame[from:]...), tags
}

// needsRoom is admission.NeedsRoom for an encoded request, whose tag it also returns.
func needsRoom(request []byte) (tag uint64, needs bool) {
	var head api.Request
	for len(request) > 0 {
		number, kind, content, length := nextField(request)
		if length < 0 {
			return 0, false
		}
		if kind == protowire.VarintType {
			switch value, _ := protowire.ConsumeVarint(content); number {
			case tagField:
				head.Tag = value
			case spaceField:
				head.Space = api.Space(value)
			case urgentField:
				head.Urgent = value != 0
			}
		}
		request = request[length:]
	}
	return head.Tag, admission.NeedsRoom(&head)
}

// nextField returns the first field of an encoded message. Its length is negative if it is malformed.
func nextField(message []byte) (number protowire.Number, kind protowire.Type, content []byte, length int) {
	number, kind, head := protowire.ConsumeTag(message)
	if head < 0 {
		return 0, 0, nil, head
	}
	rest := protowire.ConsumeFieldValue(number, kind, message[head:])
	if rest < 0 {
		return 0, 0, nil, rest
	}
	return number, kind, message[head : head+rest], head + rest
}
