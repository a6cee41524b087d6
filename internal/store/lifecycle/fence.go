package lifecycle

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// epochsName is the file of known epochs. It is in the log's directory, so that it never
// outlives the log and fences the ranges of another cluster.
const epochsName = "epochs"

// epochsFormat is the first byte of that file.
const epochsFormat = 1

// Fences keeps a node from taking part in any history that an operator has overridden.
//
// A replica is fenced as soon as any of its keys is known to be in a higher recovery epoch than
// its own log reaches. It applies its log and becomes a remnant, so it neither serves nor votes,
// and only a snapshot from the higher epoch brings it back. Nothing is deleted until
// discard has compared it with that epoch's history.
type Fences struct {
	Known   ranges.Epochs
	highest ranges.RecoveryEpoch
	// unchecked has the replicas that may have been superseded since they were last looked at.
	unchecked []*replicas.Replica
	// Unsaved means that known has news that is not in the file, nor on its way there.
	Unsaved, Saving bool
}

// LearnEpoch takes in that some keys have reached an epoch. EnforceEpochs acts on that.
func (s *Service) LearnEpoch(news ranges.EpochSpan) {
	f := &s.Fences
	if !f.Known.Raise(news) {
		return
	}
	f.Unsaved, f.highest = true, max(f.highest, news.Epoch)
	s.server.SomeEpochs.Store(true)
	for _, e := range s.replicas.Overlapping(&ranges.Descriptor{Space: news.Space, Span: news.Span}) {
		f.unchecked = append(f.unchecked, e.Replica)
	}
}

// NoteEpoch follows anything after which a replica may be in another epoch, or have other keys.
func (s *Service) NoteEpoch(r *replicas.Replica) {
	s.LearnEpoch(r.State.Desc.EpochSpan())
	if s.Fences.Known.Supersedes(r.State.Desc) {
		s.Fences.unchecked = append(s.Fences.unchecked, r)
	}
}

// EnforceEpochs fences the replicas that have been superseded, and saves what is known. It must
// not be called while entries are being applied.
func (s *Service) EnforceEpochs() {
	f := &s.Fences
	// A starting node takes no part yet, and its replicas tell it which peers could prove its disk old.
	for len(f.unchecked) > 0 && s.peers.Self.Vetted {
		r := f.unchecked[0]
		f.unchecked = f.unchecked[1:]
		s.loop.Host.Process() // The entry that starts the epoch may have come in this very turn.
		s.fenceIfSuperseded(r)
	}
	if f.Unsaved && !f.Saving {
		s.saveEpochs()
	}
}

func (s *Service) fenceIfSuperseded(r *replicas.Replica) {
	if r.Closed || s.leaving(r) || !s.Fences.Known.Supersedes(r.State.Desc) {
		return
	}
	// The log may have the entry that starts the epoch, or a split that gives those keys to a half,
	// which is looked at when it is born. What the replica has acknowledged may then still be needed.
	final := r.Outlook().Final.Desc
	higher := s.Fences.Known.Highest(final.Space, final.Span)
	if higher.Epoch <= final.RecoveryEpoch() {
		s.commitEpoch(r, higher.Epoch)
		return
	}
	s.loop.Logger.Warn("a replica has stopped, because an operator has had its keys go on without it",
		"range", r.State.Desc.ID, "epoch", r.State.Desc.RecoveryEpoch(), "higher", higher.Epoch)
	for _, member := range r.State.Desc.Replicas {
		if member.ID != r.Self {
			sendEpoch(r.Correspondent(member), higher)
		}
	}
	s.startLeaving(r, s.fenceHalf)
	s.afterWholeLog(r, func() { s.retire(r) })
}

// fenceHalf takes effect in a later turn, since the half's parent is in the middle of applying entries.
func (s *Service) fenceHalf(r *replicas.Replica) {
	s.startLeaving(r, s.fenceHalf)
	s.loop.Post(func() { s.afterWholeLog(r, func() { s.retire(r) }) }, nil)
}

// commitEpoch commits the log through the entry that starts an epoch which is known to have begun.
func (s *Service) commitEpoch(r *replicas.Replica, epoch ranges.RecoveryEpoch) {
	var start replica.Position
	r.Group.Unapplied(func(e consensus.Entry) bool {
		// Apply panics on an entry that cannot be decoded.
		if c, _ := replica.DecodeCommand(e.Data); c.Kind == replica.NewEpoch && c.Recovery == epoch {
			start = e.Position
		}
		return start.Index == 0
	})
	if start.Index <= r.Group.Committed().Index {
		return
	}
	if r.Leadership() != nil {
		r.Resign() // A leader takes nobody's word for a commit.
	}
	r.Group.CommitThrough(start)
	s.loop.Host.Process()
}

// MeetEpoch follows a message from another epoch than the replica's, and reports whether it may be heeded.
func (s *Service) MeetEpoch(r *replicas.Replica, m *consensus.Message, from *peer.Link) bool {
	desc := r.State.Desc
	if m.RecoveryEpoch > desc.RecoveryEpoch() {
		// A range keeps its first key through every split and override. Any other may have left it.
		s.LearnEpoch(EpochOfKey(desc.Space, desc.Span.Start, m.RecoveryEpoch))
		s.EnforceEpochs()
		return true
	}
	// An answer is to something that this replica has sent, and is safe whatever its sender had applied.
	if !m.AwaitsAnswer() && m.Kind != consensus.Vote && m.Kind != consensus.TakeOver {
		return true
	}
	sendEpoch(s.peers.Correspondent(from.Node, desc.System(), m.Notice(consensus.OutOfBand)), desc.EpochSpan())
	return false
}

// EpochOfKey returns the news that one key is in an epoch.
func EpochOfKey(space api.Space, key []byte, epoch ranges.RecoveryEpoch) ranges.EpochSpan {
	return ranges.EpochSpan{Space: space, Span: keys.Span{Start: key, End: keys.Next(key)}, Epoch: epoch}
}

func sendEpoch(c peer.Correspondent, e ranges.EpochSpan) {
	c.Envelope.Term = max(c.Envelope.Term, 1) // No message has term 0.
	c.Send(peer.EpochTopic, 0, appendEpoch(nil, e))
}

// HearEpoch takes a peer's news of a higher recovery epoch.
func (s *Service) HearEpoch(a *peer.OutOfBand) {
	if news := readEpoch(&a.Body); !a.Malformed() {
		s.LearnEpoch(news)
		s.EnforceEpochs()
	}
}

// admit takes in the epoch of a committed descriptor, and says why nothing on this node may be
// replaced or removed on its word. If it returns nil, every replica of its keys is in its epoch,
// or is about to be by its own log. births are those of its range.
func (s *Service) admit(desc *ranges.Descriptor, births state.Births) error {
	if s.Fences.Known.Supersedes(desc) {
		return fmt.Errorf("range %d is in recovery epoch %d, and some of its keys have gone on to a higher one", desc.ID, desc.RecoveryEpoch())
	}
	if desc.RecoveryEpoch() != 0 {
		s.LearnEpoch(desc.EpochSpan())
		s.applySplits(desc, births)
		s.EnforceEpochs()
	}
	for _, e := range s.replicas.Overlapping(desc) {
		if e.Desc.RecoveryEpoch() < desc.RecoveryEpoch() || s.leaving(e.Replica) {
			return fmt.Errorf("range %d is in an older recovery epoch or another history than range %d, and has yet to apply its log", e.Desc.ID, desc.ID)
		}
	}
	return nil
}

// logIsFenced reports whether a log was left by a replica that was fenced. It may have
// committed other entries than the range has since, so no replica may be opened on it as it is.
func (s *Service) logIsFenced(key raftlog.Key) bool {
	_, leftover := s.Leftovers.logs[key]
	return leftover && slices.ContainsFunc(s.Leftovers.Remnants, func(m state.Remnant) bool {
		return m.State.Desc.ID == key.Range && s.Fences.Known.Supersedes(m.State.Desc)
	})
}

// HeedCallersEpoch returns the refusal of a request whose caller knows of a higher epoch, or nil.
// Anybody can name an epoch, so the replica is fenced only if the request also proves it. The
// node that a client called has checked that proof, and removed it if it was false.
func (s *Service) HeedCallersEpoch(q *serve.Request) *api.Response {
	if q.RecoveryEpoch == 0 {
		return nil
	}
	theirs := ranges.RecoveryEpoch(q.RecoveryEpoch)
	e, found := s.replicas.Index.Current.Find(q.GetSpace(), q.Shape.Key, q.Shape.Before)
	switch {
	case !found || e.Desc.RecoveryEpoch() >= theirs:
		return nil
	case q.Shape.Before:
		return serve.Refusal(api.Code_CODE_INVALID, nil, "a reverse scan has no first key, so it can name no recovery epoch")
	case q.ProvedEpoch != nil:
		s.LearnEpoch(ranges.EpochSpanFromProto(q.ProvedEpoch))
		s.EnforceEpochs()
	}
	return serve.Refusal(api.Code_CODE_OLDER_EPOCH, nil, fmt.Sprintf("node %d has key %q only in an older recovery epoch than the caller's, %d", s.loop.Node, q.Shape.Key, theirs))
}

// ShareEpochs takes in what another node knows, and returns all that this one then does.
func (s *Service) ShareEpochs(ctx context.Context, news []ranges.EpochSpan) ([]ranges.EpochSpan, error) {
	if len(news) == 0 && !s.server.SomeEpochs.Load() {
		return nil, nil
	}
	var all []ranges.EpochSpan
	err := s.loop.OnLoop(ctx, func(done func(error)) {
		for _, e := range news {
			s.LearnEpoch(e)
		}
		s.EnforceEpochs()
		all = s.Fences.Known.All()
		done(nil)
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// saveEpochs makes the fences outlast a restart. A fenced replica that a crash brings back is fenced again before it takes part.
func (s *Service) saveEpochs() {
	f, data := &s.Fences, EncodeEpochs(s.Fences.Known.All())
	f.Unsaved, f.Saving = false, true
	var err error
	s.loop.Work(loop.ChoreLane, func() error {
		err = disk.WriteFile(s.loop.FS, s.loop.FS.PathJoin(s.loop.LogDir, epochsName), data)
		return nil // A full disk must not stop the node, which may be needed to make room.
	}, func() {
		if err == nil {
			f.Saving = false
			return
		}
		s.loop.Logger.Warn("cannot save the known recovery epochs, and will retry", "error", err)
		s.loop.Host.WhenSynced(func() { f.Unsaved, f.Saving = true, false })
	})
}

// loadEpochs does without a file that is damaged. Peers tell the node again.
func (s *Service) loadEpochs() {
	data, err := disk.ReadFile(s.loop.FS, s.loop.FS.PathJoin(s.loop.LogDir, epochsName))
	var all []ranges.EpochSpan
	if err == nil {
		all, err = decodeEpochs(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.loop.Logger.Error("the list of known recovery epochs is lost", "error", err)
	}
	for _, e := range all {
		s.LearnEpoch(e)
	}
	s.Fences.Unsaved = false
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

// KnownEpochs lists the keys that are known to be in a recovery epoch.
func (s *Service) KnownEpochs() []ranges.EpochSpan { return s.Fences.Known.All() }
