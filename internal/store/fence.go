package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// epochsName is the file of known epochs. It is in the log's directory, so that it never
// outlives the log and fences the ranges of another cluster.
const epochsName = "epochs"

// epochsFormat is the first byte of that file.
const epochsFormat = 1

// A client's word can stop a range, so it is taken only for an epoch that some override can have
// started: a time in microseconds, which is neither decades ago nor more than clientsLead ahead.
const (
	earliestEpoch = 1 << 48
	clientsLead   = time.Minute
)

// fences keeps a node from taking part in any history that an operator has overridden.
//
// A replica is fenced as soon as any of its keys is known to be in a higher recovery epoch than
// its own log reaches. It applies its log and becomes a remnant, so it neither serves nor votes,
// and only a snapshot from the higher epoch brings it back. Nothing is deleted until
// keepLaterWrites has compared it with that epoch's history.
type fences struct {
	known ranges.Epochs
	// some means that known is not empty. Any goroutine may read it.
	some atomic.Bool
	// unchecked has the replicas that may have been superseded since they were last looked at.
	unchecked []*localReplica
	// unsaved means that known has news that is not in the file, nor on its way there.
	unsaved, saving bool
}

// learnEpoch takes in that some keys have reached an epoch. enforceEpochs acts on that.
func (s *Store) learnEpoch(news ranges.EpochSpan) {
	f := &s.fences
	if !f.known.Raise(news) {
		return
	}
	f.unsaved = true
	f.some.Store(true)
	for _, e := range s.index.current.overlapping(&ranges.Descriptor{Space: news.Space, Span: news.Span}) {
		f.unchecked = append(f.unchecked, e.replica)
	}
}

// noteEpoch follows anything after which a replica may be in another epoch, or have other keys.
func (r *localReplica) noteEpoch() {
	s := r.store
	s.learnEpoch(r.state.Desc.EpochSpan())
	if s.fences.known.Supersedes(r.state.Desc) {
		s.fences.unchecked = append(s.fences.unchecked, r)
	}
}

// enforceEpochs fences the replicas that have been superseded, and saves what is known. It must
// not be called while entries are being applied.
func (s *Store) enforceEpochs() {
	f := &s.fences
	// A starting node takes no part yet, and its replicas tell it which peers could prove its disk old.
	for len(f.unchecked) > 0 && s.self.vetted {
		r := f.unchecked[0]
		f.unchecked = f.unchecked[1:]
		s.host.Process() // The entry that starts the epoch may have come in this very turn.
		r.fenceIfSuperseded()
	}
	if f.unsaved && !f.saving {
		s.saveEpochs()
	}
}

func (r *localReplica) fenceIfSuperseded() {
	s := r.store
	if r.closed || r.leaving() || !s.fences.known.Supersedes(r.state.Desc) {
		return
	}
	// The log may have the entry that starts the epoch, or a split that gives those keys to a half,
	// which is looked at when it is born. What the replica has acknowledged may then still be needed.
	final := r.outlook().final.Desc
	higher := s.fences.known.Highest(final.Space, final.Span)
	if higher.Epoch <= final.RecoveryEpoch() {
		r.commitEpoch(higher.Epoch)
		return
	}
	s.cfg.Logger.Warn("a replica has stopped, because an operator has had its keys go on without it",
		"range", r.state.Desc.ID, "epoch", r.state.Desc.RecoveryEpoch(), "higher", higher.Epoch)
	for _, member := range r.state.Desc.Replicas {
		if member.ID != r.self {
			r.correspondent(member).sendEpoch(higher)
		}
	}
	r.startLeaving((*localReplica).fenceHalf)
	r.afterWholeLog(func() { s.retire(r) })
}

// fenceHalf takes effect in a later turn, since the half's parent is in the middle of applying entries.
func (r *localReplica) fenceHalf() {
	r.startLeaving((*localReplica).fenceHalf)
	r.store.inbox.post(func() { r.afterWholeLog(func() { r.store.retire(r) }) }, nil)
}

// commitEpoch commits the log through the entry that starts an epoch which is known to have begun.
func (r *localReplica) commitEpoch(epoch ranges.RecoveryEpoch) {
	var start replica.Position
	r.group.Unapplied(func(e consensus.Entry) bool {
		// Apply panics on an entry that cannot be decoded.
		if c, _ := replica.DecodeCommand(e.Data); c.Kind == replica.NewEpoch && c.Recovery == epoch {
			start = e.Position
		}
		return start.Index == 0
	})
	if start.Index <= r.group.Committed().Index {
		return
	}
	if r.tenure != nil {
		r.resign() // A leader takes nobody's word for a commit.
	}
	r.group.CommitThrough(start)
	r.store.host.Process()
}

// meetEpoch follows a message from another epoch than the replica's, and reports whether it may be heeded.
func (r *localReplica) meetEpoch(m *consensus.Message, from *link) bool {
	s, desc := r.store, r.state.Desc
	if m.RecoveryEpoch > desc.RecoveryEpoch() {
		// A range keeps its first key through every split and override. Any other may have left it.
		s.learnEpoch(epochOfKey(desc.Space, desc.Span.Start, m.RecoveryEpoch))
		s.enforceEpochs()
		return true
	}
	// An answer is to something that this replica has sent, and is safe whatever its sender had applied.
	if !m.AwaitsAnswer() && m.Kind != consensus.Vote && m.Kind != consensus.TakeOver {
		return true
	}
	correspondent{store: s, node: from.node, system: desc.System(), envelope: m.Notice(consensus.Aside)}.sendEpoch(desc.EpochSpan())
	return false
}

func epochOfKey(space api.Space, key []byte, epoch ranges.RecoveryEpoch) ranges.EpochSpan {
	return ranges.EpochSpan{Space: space, Span: keys.Span{Start: key, End: keys.Next(key)}, Epoch: epoch}
}

func (c correspondent) sendEpoch(e ranges.EpochSpan) {
	c.envelope.Term = max(c.envelope.Term, 1) // No message has term 0.
	c.send(epochTopic, 0, appendEpoch(nil, e))
}

func (s *Store) hearEpoch(a *aside) {
	if news := readEpoch(&a.body); !a.malformed() {
		s.learnEpoch(news)
		s.enforceEpochs()
	}
}

// admit takes in the epoch of a committed descriptor, and says why nothing on this node may be
// replaced or removed on its word. If it returns nil, every replica of its keys is in its epoch,
// or is about to be by its own log. births are those of its range.
func (s *Store) admit(desc *ranges.Descriptor, births state.Births) error {
	if s.fences.known.Supersedes(desc) {
		return fmt.Errorf("range %d is in recovery epoch %d, and some of its keys have gone on to a higher one", desc.ID, desc.RecoveryEpoch())
	}
	if desc.RecoveryEpoch() == 0 {
		return nil
	}
	s.learnEpoch(desc.EpochSpan())
	s.applySplits(desc, births)
	s.enforceEpochs()
	for _, e := range s.index.current.overlapping(desc) {
		if e.desc.RecoveryEpoch() < desc.RecoveryEpoch() {
			return fmt.Errorf("range %d is in an older recovery epoch than range %d, and has yet to apply its log", e.desc.ID, desc.ID)
		}
	}
	return nil
}

// logIsFenced reports whether a log was left by a replica that was fenced. It may have
// committed other entries than the range has since, so no replica may be opened on it as it is.
func (s *Store) logIsFenced(key raftlog.Key) bool {
	_, leftover := s.leftovers.logs[key]
	return leftover && slices.ContainsFunc(s.leftovers.remnants, func(m state.Remnant) bool {
		return m.State.Desc.ID == key.Range && s.fences.known.Supersedes(m.State.Desc)
	})
}

// tellEpoch has the answer to q name the keys of its range, if the caller does not know their
// epoch. It reports false if the caller knows of a higher one. Any goroutine may call it.
func (s *Store) tellEpoch(q *request) bool {
	if q.RecoveryEpoch == 0 && !s.fences.some.Load() {
		return true
	}
	e, found := s.index.published.Load().find(q.GetSpace(), q.shape.Key, q.shape.Before)
	if !found {
		return q.RecoveryEpoch == 0
	}
	epoch, done := uint64(e.desc.RecoveryEpoch()), q.done
	if epoch > q.RecoveryEpoch {
		q.done = func(resp *api.Response) {
			resp.EpochSpan = e.desc.EpochSpan().Proto()
			done(resp)
		}
	}
	return epoch >= q.RecoveryEpoch
}

// heedCallersEpoch fences the replica for q's key if the caller knows of a higher epoch. It returns
// the refusal of a request that must not run, or nil.
func (s *Store) heedCallersEpoch(q *request) *api.Response {
	if q.RecoveryEpoch == 0 {
		return nil
	}
	theirs := ranges.RecoveryEpoch(q.RecoveryEpoch)
	e, found := s.index.current.find(q.GetSpace(), q.shape.Key, q.shape.Before)
	switch {
	case !found || e.desc.RecoveryEpoch() >= theirs:
		return nil
	case q.shape.Before:
		return refusal(api.Code_CODE_INVALID, nil, "a reverse scan has no first key, so it can name no recovery epoch")
	case theirs < earliestEpoch:
		return refusal(api.Code_CODE_INVALID, nil, fmt.Sprintf("%d is no recovery epoch: send only one that a response has given for the key", theirs))
	case q.RecoveryEpoch <= uint64(s.now.Wall.Add(clientsLead).Time().UnixMicro()):
		s.learnEpoch(epochOfKey(q.GetSpace(), q.shape.Key, theirs))
		s.enforceEpochs()
	}
	return refusal(api.Code_CODE_UNAVAILABLE, nil, fmt.Sprintf("node %d has key %q only in an older recovery epoch than the caller's, %d", s.cfg.Node, q.shape.Key, theirs))
}

// ShareEpochs takes in what another node knows, and returns all that this one then does.
func (s *Store) ShareEpochs(ctx context.Context, news []ranges.EpochSpan) ([]ranges.EpochSpan, error) {
	if len(news) == 0 && !s.fences.some.Load() {
		return nil, nil
	}
	var all []ranges.EpochSpan
	err := s.onLoop(ctx, func(done func(error)) {
		for _, e := range news {
			s.learnEpoch(e)
		}
		s.enforceEpochs()
		all = s.fences.known.All()
		done(nil)
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// saveEpochs makes the fences outlast a restart. A fenced replica that a crash brings back is fenced again before it takes part.
func (s *Store) saveEpochs() {
	f, data := &s.fences, EncodeEpochs(s.fences.known.All())
	f.unsaved, f.saving = false, true
	var err error
	s.work(ChoreLane, func() error {
		err = disk.WriteFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.LogDir, epochsName), data)
		return nil // A full disk must not stop the node, which may be needed to make room.
	}, func() {
		if err == nil {
			f.saving = false
			return
		}
		s.cfg.Logger.Warn("cannot save the known recovery epochs, and will retry", "error", err)
		s.host.WhenSynced(func() { f.unsaved, f.saving = true, false })
	})
}

// loadEpochs does without a file that is damaged. Peers tell the node again.
func (s *Store) loadEpochs() {
	data, err := disk.ReadFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.LogDir, epochsName))
	var all []ranges.EpochSpan
	if err == nil {
		all, err = decodeEpochs(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.cfg.Logger.Error("the list of known recovery epochs is lost", "error", err)
	}
	for _, e := range all {
		s.learnEpoch(e)
	}
	s.fences.unsaved = false
}

// EncodeEpochs returns spans as they are stored, with a checksum at the end.
func EncodeEpochs(all []ranges.EpochSpan) []byte {
	data := []byte{epochsFormat}
	for _, e := range all {
		data = appendEpoch(data, e)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeEpochs(data []byte) (all []ranges.EpochSpan, _ error) {
	end := len(data) - crc32.Size
	if end < 1 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, wire.ErrMalformed
	}
	if data[0] != epochsFormat {
		return nil, fmt.Errorf("it is in format %d, and this program reads format %d", data[0], epochsFormat)
	}
	r := wire.NewReader(data[1:end])
	for r.More() && r.Err() == nil {
		all = append(all, readEpoch(&r))
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return all, nil
}

func appendEpoch(buf []byte, e ranges.EpochSpan) []byte {
	buf = wire.Append(wire.AppendBool(buf, e.Space == api.Space_SPACE_SYSTEM), e.Epoch)
	return wire.AppendBytes(wire.AppendBytes(buf, e.Span.Start), e.Span.End)
}

// readEpoch returns a span that shares r's memory.
func readEpoch(r *wire.Reader) (e ranges.EpochSpan) {
	if r.Bool() {
		e.Space = api.Space_SPACE_SYSTEM
	}
	wire.Read(r, &e.Epoch)
	e.Span = keys.Span{Start: r.Bytes(), End: r.Bytes()}
	return e
}
