package lifecycle

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// retryEvery spaces the attempts to save a copy.
const retryEvery = time.Second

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
	saved []state.Remnant
}

type saveJob struct {
	copy Keep
	// failed, if set, hears of the next failure of any job. saved is called in the end.
	failed func(error)
	saved  func()
}

// has reports whether m has been saved, perhaps as it was before some of it was cut off.
func (v *saver) has(m *state.Remnant) bool {
	return stopped(m) || slices.ContainsFunc(v.saved, func(saved state.Remnant) bool {
		return saved.State.Desc == m.State.Desc && saved.State.Head == m.State.Head && saved.Span.Covers(m.Span)
	})
}

// saveCopy saves a copy from an older recovery epoch. It calls then once: when m has been saved, or as soon as that has to wait.
func (s *Service) saveCopy(m state.Remnant, then func(error)) {
	busy := &ranges.Descriptor{Space: m.State.Desc.Space, Span: m.Span}
	if s.InstallingOver(busy) {
		then(fmt.Errorf("some of range %d's keys are being saved or replaced", m.State.Desc.ID))
		return
	}
	s.Installs = append(s.Installs, busy)
	if r := s.replicas.Get(m.State.Desc.ID); r != nil {
		r.Cursor.ApplyDeferred()
	}
	job := &saveJob{copy: Keep{Remnant: m, Why: OfAnOlderEpoch}, failed: then}
	job.saved = func() {
		s.Installs = slices.DeleteFunc(s.Installs, func(d *ranges.Descriptor) bool { return d == busy })
		s.saver.saved = append(slices.DeleteFunc(s.saver.saved, func(old state.Remnant) bool { return !s.stillHolds(old.State.Desc) }), m)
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
	job := v.queue[0]
	// The keys are pinned by the worker, which is the one that is sure to let go of them.
	var err error
	s.loop.Work(loop.ChoreLane, func() error {
		err = s.KeepHistory(s.loop.Engine, job.copy)
		return nil // A failure must not stop the node, which may be needed to make room.
	}, func() {
		v.saving, v.queue = false, v.queue[1:]
		if err != nil {
			s.putOff(job, err)
			return
		}
		v.retryAt = 0
		job.saved()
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

// unsaved counts the copies that wait because of a failure.
func (s *Service) unsaved() int {
	if s.saver.retryAt == 0 {
		return 0
	}
	return len(s.saver.queue)
}
