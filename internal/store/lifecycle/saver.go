package lifecycle

import (
	"fmt"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// saver saves the node's copies one at a time. If they were written together, each would find room before
// the others had taken it. One that cannot be saved waits for another turn, and nothing may
// replace or remove it meanwhile. The loop owns it.
type saver struct {
	// queue has at most one job for any key. The first is under way if saving is set.
	queue  []*saveJob
	saving bool
	// retryAt is zero unless the last job failed.
	retryAt clock.Mono
	// saved has the copies whose keys this process has saved, and which may still be here.
	saved []File
}

type saveJob struct {
	copy Keep
	// failed, if set, hears of the next failure of any job. saved is called in the end.
	failed func(error)
	saved  func(File)
}

// has reports whether m has been saved, perhaps as it was before some of it was cut off.
func (v *saver) has(m *state.Remnant) bool {
	return stopped(m) || slices.ContainsFunc(v.saved, func(saved File) bool {
		return saved.State.Desc == m.State.Desc && saved.State.Head == m.State.Head && saved.Span.Covers(m.Span)
	})
}

// overridden returns the files of desc's keys that are from before its override, and await nodes.
func (v *saver) overridden(desc *ranges.Descriptor) []File {
	return slices.DeleteFunc(slices.Clone(v.saved), func(f File) bool {
		return !RemnantOverlaps(&f.Remnant, desc) || !desc.Span.Covers(f.Span) || !desc.Overrides(f.State.Desc) || !strings.Contains(f.path, awaitsMark)
	})
}

// saveCopy calls then once: when m has been saved, or as soon as that has to wait.
func (s *Service) saveCopy(m state.Remnant, why Reason, then func(error)) {
	busy := &ranges.Descriptor{Space: m.State.Desc.Space, Span: m.Span}
	if s.InstallingOver(busy) {
		then(fmt.Errorf("some of range %d's keys are being saved or replaced", m.State.Desc.ID))
		return
	}
	s.Installs = append(s.Installs, busy)
	if r := s.replicas.Get(m.State.Desc.ID); r != nil {
		r.Cursor.ApplyDeferred()
	}
	job := &saveJob{copy: Keep{Remnant: m, Why: why}, failed: then}
	if why == OfAnUntracedHistory {
		job.copy.Shelf = s.shelfOfUntraced(m.State.Desc)
	}
	job.saved = func(file File) {
		s.Installs = slices.DeleteFunc(s.Installs, func(d *ranges.Descriptor) bool { return d == busy })
		s.saver.saved = append(slices.DeleteFunc(s.saver.saved, func(old File) bool { return !s.stillHolds(old.State.Desc) }), file)
		if job.failed != nil {
			then(nil)
		}
	}
	s.enqueueSave(job)
}

// stillHolds reports whether a replica or a remnant has this very descriptor.
func (s *Service) stillHolds(desc *ranges.Descriptor) bool {
	r := s.replicas.Get(desc.ID)
	return r != nil && r.State.Desc == desc || slices.ContainsFunc(s.Leftovers.Remnants, func(m state.Remnant) bool { return m.State.Desc == desc })
}

func (s *Service) enqueueSave(job *saveJob) {
	s.applier.AfterAll(func() {
		s.saver.queue = append(s.saver.queue, job)
		s.saveNext()
	})
}

func (s *Service) saveNext() {
	v := &s.saver
	if v.saving || len(v.queue) == 0 || s.loop.Now.Mono < v.retryAt {
		return
	}
	v.saving = true
	job, file := v.queue[0], File{}
	// The keys are pinned by the worker, which is the one that is sure to let go of them.
	s.attempt(func() (err error) {
		file, err = s.KeepHistory(s.loop.Engine, job.copy)
		return err
	}, func(err error) {
		v.saving, v.queue = false, v.queue[1:]
		if err != nil {
			s.putOff(job, err)
			return
		}
		v.retryAt = 0
		job.saved(file)
		s.saveNext()
	})
}

// putOff sends a job that has failed to the back, since a smaller copy may fit. No snapshot stays on the disk to wait for that.
func (s *Service) putOff(job *saveJob, err error) {
	v := &s.saver
	if v.retryAt == 0 {
		s.loop.Logger.Error("cannot save a copy that may have writes which the cluster lacks, so it stays as it is", "error", err)
	}
	v.queue, v.retryAt = append(v.queue, job), s.loop.Now.Mono.Add(retryEvery)
	for _, waiting := range v.queue {
		if failed := waiting.failed; failed != nil {
			waiting.failed = nil
			failed(err)
		}
	}
}

// unsaved counts the copies and tails that wait because of a failure.
func (s *Service) unsaved() (count int) {
	if s.saver.retryAt != 0 {
		count = len(s.saver.queue)
	}
	if s.tails.retryAt != 0 {
		count += len(s.tails.queue)
	}
	return count
}
