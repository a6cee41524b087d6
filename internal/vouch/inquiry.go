package vouch

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/wire"
)

// questionLife is how long a question stays in frames after it was last wanted.
const questionLife = time.Second

// Subject is a process that held a lease.
type Subject struct {
	Node    ranges.NodeID
	Process ranges.ProcessID
}

// Note is a frame's part in vouching. Questions and answers are repeated in every
// frame while they matter, so a lost frame loses nothing.
type Note struct {
	Promise Promise
	// Asking lists the subjects that the sender wants answers about, for elections
	// of which it won the latest at Won.
	Asking []Subject
	Won    clock.Mono
	// Denied lists those of the receiver's subjects that the sender did not vouch
	// for as it sent this frame, which was after it got the frame that it echoes.
	Denied []Subject
}

// Encode appends n to buf.
func (n *Note) Encode(buf []byte) []byte {
	buf = wire.Append(wire.Append(wire.Append(buf, n.Promise.Streak), n.Promise.Heartbeat.Wall), n.Promise.Heartbeat.Mono)
	return appendSubjects(wire.Append(appendSubjects(buf, n.Asking), n.Won), n.Denied)
}

// Decode is the inverse of Encode.
func (n *Note) Decode(r *wire.Reader) error {
	wire.Read(r, &n.Promise.Streak)
	wire.Read(r, &n.Promise.Heartbeat.Wall)
	wire.Read(r, &n.Promise.Heartbeat.Mono)
	n.Asking = readSubjects(r)
	wire.Read(r, &n.Won)
	n.Denied = readSubjects(r)
	return r.Err()
}

func appendSubjects(buf []byte, subjects []Subject) []byte {
	buf = wire.Append(buf, len(subjects))
	for _, s := range subjects {
		buf = wire.Append(wire.Append(buf, s.Node), s.Process)
	}
	return buf
}

func readSubjects(r *wire.Reader) []Subject {
	subjects := make([]Subject, r.Count())
	for i := range subjects {
		wire.Read(r, &subjects[i].Node)
		wire.Read(r, &subjects[i].Process)
	}
	return subjects
}

// Inquiry is a new leader's questions to one peer. One question covers every range
// that was won before the frame that the answer echoes.
type Inquiry struct {
	questions []question
	won       clock.Mono
}

type question struct {
	Subject
	wantedAt clock.Mono
	// deniedAfter is a time of ours, after which the peer did not vouch.
	deniedAfter clock.Mono
}

func (q *Inquiry) find(about Subject) int {
	return slices.IndexFunc(q.questions, func(other question) bool { return other.Subject == about })
}

// Ask wants an answer about a range that was won at the given time. It reports
// whether that is news to the peer, which should then be sent a frame.
func (q *Inquiry) Ask(about Subject, won, now clock.Mono) (news bool) {
	i := q.find(about)
	news = i < 0 || won > q.won
	if i < 0 {
		i, q.questions = len(q.questions), append(q.questions, question{Subject: about})
	}
	q.questions[i].wantedAt, q.won = now, max(q.won, won)
	return news
}

// Fill puts the open questions in n.
func (q *Inquiry) Fill(n *Note, now clock.Mono) {
	q.questions = slices.DeleteFunc(q.questions, func(old question) bool { return now.Sub(old.wantedAt) > questionLife })
	for _, open := range q.questions {
		n.Asking, n.Won = append(n.Asking, open.Subject), q.won
	}
}

// Hear takes the answers in a frame that echoes ours of the given time. It reports
// whether one may cover an election that none did before.
func (q *Inquiry) Hear(n *Note, echo clock.Mono) (news bool) {
	for _, denied := range n.Denied {
		if i := q.find(denied); i >= 0 {
			was := q.questions[i].deniedAfter
			q.questions[i].deniedAfter, news = max(was, echo), news || was < min(echo, q.won+1)
		}
	}
	return news
}

// Denied reports whether the peer has not vouched for the subject, at some moment
// after an election that was won at the given time.
func (q *Inquiry) Denied(about Subject, won clock.Mono) bool {
	i := q.find(about)
	return i >= 0 && q.questions[i].deniedAfter >= won
}

// Reply answers one peer's questions.
type Reply struct {
	asking []Subject
	won    clock.Mono
	// told lists the subjects denied since won last changed.
	told []Subject
}

// Hear takes the questions in the peer's latest frame.
func (r *Reply) Hear(n *Note) {
	if n.Won != r.won {
		r.told = nil
	}
	r.asking, r.won = n.Asking, n.Won
}

// Due returns when there will next be an answer that the peer has not been sent,
// given until when each subject is vouched for.
func (r *Reply) Due(until func(Subject) clock.Mono) clock.Mono {
	due := clock.Never
	for _, about := range r.asking {
		if !slices.Contains(r.told, about) {
			due = min(due, until(about))
		}
	}
	return due
}

// Fill puts the answers in n.
func (r *Reply) Fill(n *Note, until func(Subject) clock.Mono, now clock.Mono) {
	for _, about := range r.asking {
		if now >= until(about) {
			n.Denied = append(n.Denied, about)
		}
	}
	r.told = n.Denied
}
