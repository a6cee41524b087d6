package lifecycle

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// tails saves the writes that replicas have logged and not applied. Any of them may have been acknowledged
// by a holder whose record of the commit is gone. A failover may wait for them, so they share
// files, wait behind no copy, and may use the disk's reserve. The loop owns it.
type tails struct {
	// queue has at most one for each replica, until it has been saved.
	queue  []*tail
	saving bool
	// retryAt is zero unless the last file failed.
	retryAt clock.Mono
}

type tail struct {
	of     *replicas.Replica
	last   replica.Position
	shelf  Shelf
	writes []loggedWrite
	// then is nil once it has been told of a failure.
	then func(error)
}

// loggedWrite is a line of a file of tails.
type loggedWrite struct {
	Range  ranges.ID       `json:"range"`
	Term   uint64          `json:"term"`
	Entry  uint64          `json:"entry"`
	Change json.RawMessage `json:"change"`

	effects state.Effects
}

// saveTail calls then once: when the writes through last have been saved, or as soon as that has to wait.
func (s *Service) saveTail(r *replicas.Replica, last replica.Position, then func(error)) {
	desc := r.State.Desc
	if slices.ContainsFunc(s.tails.queue, func(t *tail) bool { return t.of == r }) {
		then(fmt.Errorf("the last writes of range %d are being saved", desc.ID))
		return
	}
	t := &tail{of: r, last: last, shelf: s.shelfOfUntraced(desc), then: then}
	r.Group.Unapplied(func(e consensus.Entry) bool {
		// Apply panics on an entry that cannot be decoded.
		if c, _ := replica.DecodeCommand(e.Data); c.Kind == replica.Write {
			t.writes = append(t.writes, loggedWrite{Range: desc.ID, Term: e.Term, Entry: e.Index, effects: bytes.Clone(c.Data)})
		}
		return e.Index < last.Index
	})
	s.tails.queue = append(s.tails.queue, t)
	s.loop.Post(s.flushTails, nil) // The rest of the frame may bring more.
}

// flushTails saves the first tail that waits, with all the others of its shelf.
func (s *Service) flushTails() {
	all := &s.tails
	if all.saving || len(all.queue) == 0 || s.loop.Now.Mono < all.retryAt {
		return
	}
	all.saving = true
	batch := slices.DeleteFunc(slices.Clone(all.queue), func(t *tail) bool { return t.shelf != all.queue[0].shelf })
	s.attempt(func() error { return s.writeTails(batch) }, func(err error) {
		told := batch
		if all.saving = false; err == nil {
			all.retryAt = 0
			for _, t := range batch {
				t.of.SavedTail = t.last
			}
			all.queue = slices.DeleteFunc(all.queue, func(t *tail) bool { return t.of.SavedTail == t.last })
		} else {
			if all.retryAt == 0 {
				s.loop.Logger.Error("cannot save the last writes of some logs, so their replicas stay behind", "error", err)
			}
			told, all.retryAt = all.queue, s.loop.Now.Mono.Add(retryEvery)
		}
		for _, t := range told {
			if then := t.then; then != nil {
				t.then = nil
				then(err)
			}
		}
		s.flushTails()
	})
}

func (s *Service) writeTails(batch []*tail) error {
	var lines bytes.Buffer
	for _, t := range batch {
		for _, w := range t.writes {
			change, err := w.effects.Change(feed.Filter{Parts: true})
			if err == nil && change != nil {
				if w.Change, err = protojson.Marshal(change); err == nil {
					err = json.NewEncoder(&lines).Encode(w)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	first := batch[0]
	path, err := s.writeFile(first.shelf, fmt.Sprintf("writes-term-%d-entry-%d", first.last.Term, first.last.Index), TailsSuffix, func(to io.Writer) error {
		_, err := lines.WriteTo(to)
		return err
	})
	if err == nil {
		s.loop.Logger.Warn("some logs lose their last writes: if a trusted disk was restored, those may have been acknowledged", "file", path)
	}
	return err
}
