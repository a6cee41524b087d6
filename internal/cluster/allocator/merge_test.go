package allocator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// fakeMerger shows every range the same neighbour.
type fakeMerger struct {
	*fake
	left *api.ReplicaView
}

func (f fakeMerger) Merge(ctx context.Context, desc *ranges.Descriptor, accept func(*api.ReplicaView) error) (*ranges.Descriptor, error) {
	if err := accept(f.left); err != nil {
		return nil, err
	}
	return desc, f.Finish(ctx, desc)
}

func (f fakeMerger) Finish(_ context.Context, sealed *ranges.Descriptor) error {
	f.Forget(sealed)
	return nil
}

// editedStore changes each report.
type editedStore struct {
	fakeStore
	edit func(*stats.Report)
}

func (s editedStore) Survey(done func([]stats.Report)) {
	s.fakeStore.Survey(func(reports []stats.Report) {
		for i := range reports {
			s.edit(&reports[i])
		}
		done(reports)
	})
}

func TestWhichRangesMergeAndWhen(t *testing.T) {
	const never, soon, late = 0, 3 * time.Minute, quietFor + 15*time.Minute
	for name, c := range map[string]struct {
		kept bool
		edit func(*stats.Report)
		left *api.ReplicaView
		by   time.Duration
	}{
		"an empty range":                     {by: soon},
		"one that init or an operator made":  {kept: true, by: never},
		"one with a few keys":                {edit: func(r *stats.Report) { r.Size = 1 << 20 }, by: late},
		"one with too many for an entry":     {edit: func(r *stats.Report) { r.Size = 3 << 20 }, by: never},
		"one that is busy":                   {edit: func(r *stats.Report) { r.Load = 300 }, by: never},
		"one that is busy now and then":      {edit: func(r *stats.Report) { r.Size, r.Load = 1, map[bool]int{true: 300}[time.Now().Minute()%20 == 0] }, by: never},
		"beside a busy one":                  {left: &api.ReplicaView{Load: 300}, by: never},
		"beside one that would soon split":   {left: &api.ReplicaView{Size: 33 << 20}, by: never},
		"one that another holder has sealed": {kept: true, edit: func(r *stats.Report) { r.Desc.Sealed, r.Serving, r.Leader = true, false, 1 }, by: soon},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(newWorld(9))
				id := f.acquire("1 4 2 5 3")
				f.descs[id].Provisional = !c.kept
				cfg := f.config()
				if cfg.Merger = (fakeMerger{f, c.left}); c.edit != nil {
					cfg.Store = editedStore{fakeStore{f}, c.edit}
				}
				f.run(t, cfg)
				began := time.Now()
				for _, at := range []time.Duration{soon, quietFor - time.Minute, late} {
					time.Sleep(time.Until(began.Add(at)))
					unlock := f.lock()
					if merged := f.descs[id] == nil; merged != (c.by != never && at >= c.by) {
						t.Errorf("after %v, merged is %t", at, merged)
					}
					unlock()
				}
			})
		})
	}
}

// sealingStore has sealed a range once its time has come.
type sealingStore struct {
	editedStore
	at time.Time
}

func (s sealingStore) Status() stats.Status {
	status := s.editedStore.Status()
	if !time.Now().Before(s.at) {
		status.Seals = 1
	}
	return status
}

func TestAnIdleNodeSoonFinishesAMergeThatWasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, at := newFake(newWorld(9)), time.Now().Add(2*idleSurveys+5*time.Second)
		id, cfg := f.acquire("1 4 2 5 3"), f.config()
		seal := func(r *stats.Report) { r.Desc.Sealed, r.Leader = !time.Now().Before(at), 1 }
		cfg.Merger, cfg.Store = fakeMerger{fake: f}, sealingStore{editedStore{fakeStore{f}, seal}, at}
		f.run(t, cfg)
		time.Sleep(time.Until(at) + busySurveys)
		defer f.lock()()
		if f.descs[id] != nil {
			t.Error("the range is still sealed")
		}
	})
}
