package peer

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// A large message would hold up every frame behind it for as long as the link takes to carry it,
// and the peer would take this node for dead. So it goes as a multipart message, one piece to a frame, with
// so few pieces on their way that they add little to the round trip.
const (
	// largeMessage is more than Raft puts in an append of several entries.
	largeMessage = 272 << 10
	// Past maxMultipartQueued appends are dropped. It is more than a holder may have uncommitted.
	maxMultipartQueued = 48 << 20
	// maxMultipartSize lets small messages join the largest, and bounds what a receiver gathers.
	maxMultipartSize = 64 << 20

	// The window starts anew after multipartIdle, since the link may have changed meanwhile.
	minMultipartWindow, startMultipartWindow, maxMultipartWindow = 32 << 10, 64 << 10, 2 << 20
	multipartIdle                                                = time.Second
	// The window settles where pieces add multipartLag to the round trip, or make it multipartTrip.
	// That is short of the round trip at which a near peer gets no more leases.
	multipartLag  = 100 * time.Millisecond
	multipartTrip = 250 * time.Millisecond
	// pieceGap gives each piece a time of its own, by which the peer's echo names it.
	pieceGap        = time.Millisecond
	piecesPerWindow = 4

	// A receiver drops a multipart message whose pieces have stopped for gatherTimeout.
	gatherTimeout = 30 * time.Second
)

// multipartQueue holds the large messages that wait for one peer. Other ranges' messages pass them. The
// same range's appends stay behind, or the follower would reject them and be sent it all again.
type multipartQueue struct {
	// turns has the ranges that have any, and the next to send a piece comes first.
	turns  []*rangeMultipart
	queued int

	window int
	pieces flights
	sentAt clock.Mono
}

// followsMultipart reports whether such a message must stay behind its range's multipart messages. Votes and
// replies need not, and an election must not wait for what an earlier leader was sending.
func followsMultipart(kind consensus.Kind) bool {
	return kind == consensus.Append || kind == consensus.Ping || kind == consensus.OutOfBand
}

// rangeMultipart is one range's multipart messages, in order. Each holds one or more whole Raft messages.
type rangeMultipart struct {
	id ranges.ID
	// after is how many bytes of ordinary messages the outbox must have sent before these.
	after   uint64
	waiting [][]byte
	// offset is how much of the first has gone. sum is its checksum, once any has.
	offset int
	sum    uint64
}

// piece is part of a multipart message. The checksum names the message, so that pieces of two are never joined.
type piece struct {
	id           ranges.ID
	sum          uint64
	size, offset int
	data         []byte
}

func (p *piece) encode(buf []byte) []byte {
	buf = wire.Append(wire.Append(wire.Append(wire.Append(buf, p.id), p.sum), p.size), p.offset)
	return wire.AppendBytes(buf, p.data)
}

func (p *piece) decode(r *wire.Reader) error {
	wire.Read(r, &p.id)
	wire.Read(r, &p.sum)
	wire.Read(r, &p.size)
	wire.Read(r, &p.offset)
	if p.data = r.Bytes(); p.size > maxMultipartSize || p.offset < 0 || p.offset > p.size || len(p.data) > p.size-p.offset {
		r.Fail()
	}
	return r.Err()
}

func (q *multipartQueue) of(id ranges.ID) *rangeMultipart {
	for _, r := range q.turns {
		if r.id == id {
			return r
		}
	}
	return nil
}

// add keeps an encoded message. after counts only if the range has nothing here yet.
func (q *multipartQueue) add(id ranges.ID, message []byte, after uint64) {
	r := q.of(id)
	if r == nil {
		r = &rangeMultipart{id: id, after: after}
		q.turns = append(q.turns, r)
	}
	q.queued += len(message)
	// Small messages share a multipart message, or a busy range would need a frame for each.
	if last := len(r.waiting) - 1; last > 0 && len(r.waiting[last])+len(message) <= largeMessage {
		r.waiting[last] = append(r.waiting[last], message...)
	} else {
		r.waiting = append(r.waiting, message)
	}
}

// ready returns the first in turn that follows no unsent message, or -1.
func (q *multipartQueue) ready(sent uint64) int {
	return slices.IndexFunc(q.turns, func(r *rangeMultipart) bool { return r.after <= sent })
}

// due returns when the next piece may go, given the bytes of ordinary messages that have.
func (q *multipartQueue) due(sent uint64, now clock.Mono) clock.Mono {
	if q.ready(sent) < 0 || q.pieces.flying > 0 && q.pieces.flying >= q.window {
		return clock.Never
	}
	return max(now, q.sentAt.Add(pieceGap))
}

// cut returns the next piece, which must be due.
func (q *multipartQueue) cut(sent uint64, now clock.Mono) piece {
	if q.window == 0 || q.pieces.flying == 0 && now.Sub(q.sentAt) > multipartIdle {
		q.window = startMultipartWindow
	}
	turn := q.ready(sent)
	r := q.turns[turn]
	q.turns = slices.Delete(q.turns, turn, turn+1)
	message := r.waiting[0]
	if r.offset == 0 {
		r.sum = xxhash.Sum64(message)
	}
	size := min(len(message)-r.offset, q.window/piecesPerWindow)
	p := piece{id: r.id, sum: r.sum, size: len(message), offset: r.offset, data: message[r.offset:][:size]}
	if r.offset += size; r.offset == len(message) {
		r.waiting, r.offset = slices.Delete(r.waiting, 0, 1), 0
	}
	if len(r.waiting) > 0 {
		q.turns = append(q.turns, r)
	}
	q.queued, q.sentAt = q.queued-size, now
	q.pieces.add(now, size)
	return p
}

// echoed notes that the peer has had the frames sent up to then. trip is the round trip that the
// echo shows, and aim the one to settle at. In one round trip the window at most doubles or halves.
func (q *multipartQueue) echoed(sent clock.Mono, trip, aim time.Duration) {
	landed := q.pieces.land(sent)
	spare := min(max(aim-trip, -multipartLag/2), multipartLag)
	if landed > 0 && (spare < 0 || q.queued > 0) {
		q.window = min(max(q.window+int(int64(landed)*int64(spare)/int64(multipartLag)), minMultipartWindow), maxMultipartWindow)
	}
}

// gathering joins the pieces from one peer, by range.
type gathering map[ranges.ID]*gathered

type gathered struct {
	sum  uint64
	data []byte
	at   clock.Mono
}

// add returns the content of the multipart message that p completes, or nil. One that has lost a piece
// is dropped, as a lost frame's messages are. joined reports whether p was of use.
func (g *gathering) add(p *piece, now clock.Mono) (messages []byte, joined bool) {
	if *g == nil {
		*g = gathering{}
	}
	if p.offset == 0 {
		(*g)[p.id] = &gathered{sum: p.sum, data: make([]byte, 0, p.size)}
	}
	message := (*g)[p.id]
	if message == nil || message.sum != p.sum || len(message.data) != p.offset {
		return nil, false
	}
	if message.data, message.at = append(message.data, p.data...), now; len(message.data) < p.size {
		return nil, true
	}
	delete(*g, p.id)
	return message.data, true
}

func (g gathering) expire(now clock.Mono) {
	for id, message := range g {
		if now.Sub(message.at) > gatherTimeout {
			delete(g, id)
		}
	}
}

// appendPiece adds the link's next piece, which must be due, to a frame's header.
func (s *Set) appendPiece(header []byte, l *Link) []byte {
	p := l.Out.multipart.cut(l.Out.sent, s.loop.Now.Mono)
	s.Hooks.Replicas.PieceSent(p.id)
	return p.encode(header)
}

// receivePiece reads the piece that follows a frame's header.
func (s *Set) receivePiece(l *Link, frame *wire.Reader) {
	var p piece
	if p.decode(frame) != nil {
		s.loop.Counters.BadFrames++
		return
	}
	l.Out.Prompt = true // The sender's window waits for the echo.
	messages, joined := l.gathering.add(&p, s.loop.Now.Mono)
	if joined {
		s.Hooks.Replicas.PieceReceived(p.id, l.Node)
	}
	whole := wire.NewReader(messages)
	s.receiveMessages(l, &whole)
}
