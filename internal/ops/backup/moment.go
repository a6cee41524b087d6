package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sort"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Check reads every base and all the log that follows one, or the share of opts.Shard. It returns the times
// that can be restored. With an error it returns those of the bases after the last that failed. If there
// are none, the error is ErrUnusable, unless ctx has ended.
func (c *Continuous) Check(ctx context.Context, opts Options, progress *Progress) ([]Window, error) {
	s, err := c.survey(ctx)
	if err != nil {
		return nil, unusable(ctx, err)
	}
	switch err = s.checkAll(ctx, opts, progress); {
	case errors.Is(err, errPruned):
		return c.Check(ctx, opts, progress)
	case len(s.windows()) == 0:
		return nil, unusable(ctx, err)
	}
	return s.windows(), err
}

// ErrLostRevocations means that Verified.LostRevocations is set.
var ErrLostRevocations = errors.New("the backup has lost its latest list of revoked certificates: start 'backup --follow' to save it again, or restore with --partial and revoke them again")

// errPruned means that a follower has deleted what a survey found, since later bases have taken its place.
var errPruned = errors.New("the base has been deleted meanwhile")

// unlessPruned returns errPruned in place of a failure to read a base that is no longer part of the backup.
// A base's event is deleted before any of its files or its log.
func (s *survey) unlessPruned(ctx context.Context, b base, failure error) error {
	if failure == nil {
		return nil
	}
	if now, err := s.readCatalog(ctx); err == nil && len(now.finished) > 0 && now.finished[0] > b.Number {
		return errPruned
	}
	return failure
}

func (s *survey) checkAll(ctx context.Context, opts Options, progress *Progress) error {
	var failure error
	nothing := errNoWindow
	for i, r := range s.reaches {
		switch err := s.unlessPruned(ctx, r.base, s.checkReach(ctx, i, opts, progress)); {
		case err == nil:
			continue
		case errors.Is(err, errPruned):
			nothing = err
		case ctx.Err() != nil || mayPass(err):
			clear(s.reaches)
			return err
		default:
			failure = cmp.Or(failure, err)
		}
		clear(s.reaches[:i+1]) // The earlier bases' windows go through this one's log.
	}
	if len(s.windows()) == 0 {
		return cmp.Or(failure, nothing)
	}
	return failure
}

// mayPass reports whether err is a failure to read the storage, and says nothing of what that has.
func mayPass(err error) bool {
	_, unread := errors.AsType[*fs.PathError](err)
	return unread && !errors.Is(err, fs.ErrNotExist)
}

// checkBase reads every byte of a base, or of the share of opts.Shard.
func (s *survey) checkBase(ctx context.Context, b base, opts Options, meter meter) (*Verified, error) {
	v, err := s.openBase(ctx, b, opts.Shard)
	if err != nil {
		return nil, err
	}
	return v, v.checkPieces(ctx, opts, meter)
}

func (s *survey) checkReach(ctx context.Context, i int, opts Options, progress *Progress) error {
	r := s.reaches[i]
	if r.damage != nil {
		return r.damage
	}
	v, err := s.checkBase(ctx, r.base, opts, newMeter(0, progress))
	if err != nil {
		return err
	}
	if i+1 == len(s.reaches) && v.LostRevocations {
		return ErrLostRevocations
	}
	if i+1 < len(s.reaches) {
		// The rest of the log is read with the next base.
		for shard, anchor := range s.reaches[i+1].base.Anchors {
			r.ends[shard] = min(r.ends[shard], anchor)
		}
	}
	return s.eachSegment(ctx, v, r.base.Anchors, r.ends, opts, progress, func(ctx context.Context, h *backuplog.Header, span keys.Span) error {
		return h.Read(ctx, s.log(h.Shard), span, func(backuplog.Record) error { return nil })
	})
}

// VerifyAt is Verify for the last cut at or before a time, which becomes the result's Instant. It
// reads one base and the log from there. The caller must close the result.
func (c *Continuous) VerifyAt(ctx context.Context, at time.Time, opts Options, progress *Progress) (*Verified, error) {
	s, err := c.survey(ctx)
	if err != nil {
		return nil, unusable(ctx, err)
	}
	v, err := s.verifyAt(ctx, at, opts, progress)
	if errors.Is(err, errPruned) {
		return c.VerifyAt(ctx, at, opts, progress)
	}
	return v, unusable(ctx, err)
}

// verifyAt turns from a base that is damaged to another that reaches the same moment.
func (s *survey) verifyAt(ctx context.Context, at time.Time, opts Options, progress *Progress) (*Verified, error) {
	r, moment, err := s.chooseExact(ctx, at)
	if err != nil {
		return nil, err
	}
	for first := error(nil); ; {
		v, err := s.verifyFrom(ctx, r, moment, opts, progress)
		err = s.unlessPruned(ctx, r.base, err)
		// Every shard of a restore, and every repeat, must choose the same base. Neither a failure that may
		// pass, nor damage that only one shard reads, would lead them all to it.
		if err == nil || ctx.Err() != nil || errors.Is(err, errPruned) || mayPass(err) || opts.Shard.count() > 1 {
			return v, err
		}
		first, r.Window = cmp.Or(first, err), Window{}
		var reached time.Time
		if r, reached, err = choose(s.reaches, moment); err != nil || !reached.Equal(moment) {
			return nil, first
		}
	}
}

func (s *survey) verifyFrom(ctx context.Context, r *reach, moment time.Time, opts Options, progress *Progress) (*Verified, error) {
	cut, err := s.cutAt(ctx, r, moment.UnixMilli())
	if err != nil || cut < r.base.Time {
		// Only a read that failed can have made the window start too soon.
		return nil, errors.Join(errors.New("the cut could not be found"), err, r.damage)
	}
	ends := make([]int64, s.Shards)
	for shard := range ends {
		if ends[shard], _, err = s.firstSegment(ctx, r, shard, func(m backuplog.Mark) bool { return m.Time >= cut }); err != nil {
			return nil, err
		}
	}
	v, err := s.openBase(ctx, r.base, opts.Shard)
	if err != nil {
		return nil, err
	}
	// A cluster that is partly restored takes only a backup of the same ID.
	v.ID, v.Instant = fmt.Sprintf("%s@%s", v.ID, moment.Format(TimeLayout)), moment
	// The log does not have request IDs, so this is the latest date that the old cluster can have taken.
	v.IDsBefore = max(v.IDsBefore, moment.Add(batch.IDLifetime).UnixNano())
	if v.changes, err = backuplog.NewOverlay(len(v.share)); err != nil {
		return nil, err
	}
	err = s.eachSegment(ctx, v, r.base.Anchors, ends, opts, progress, func(ctx context.Context, h *backuplog.Header, span keys.Span) error {
		return s.gather(ctx, v, h, span, cut, progress)
	})
	if err == nil {
		err = v.checkPieces(ctx, opts, newMeter(0, progress))
	}
	if err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

// openBase also gives it all the revoked certificates. Going back in time must not let one in again.
func (s *survey) openBase(ctx context.Context, b base, shard Shard) (*Verified, error) {
	folder := s.store.Folder(baseName(b.Number))
	v, err := openShare(ctx, folder, shard)
	switch {
	case err != nil:
		return nil, err
	case v.Cluster != s.Cluster || !v.Began.Equal(b.Began):
		return nil, fmt.Errorf("%s is from another backup", folder.Path(""))
	}
	// A follower that started again through a node that was cut off may have saved a shorter list last.
	for _, number := range s.catalog.revoked {
		listed, final, err := getDocumentOf[[]Revoked](ctx, s.events(), fmt.Sprintf(revokedFormat, number))
		if err != nil && !isLoss(err) {
			return nil, err
		}
		v.Final = v.Final || final
		v.Revoked, v.LostRevocations = joinRevoked(v.Revoked, listed), err != nil && number == lastOf(s.catalog.revoked)
	}
	for _, h := range s.headers {
		v.LostRevocations = v.LostRevocations || h.Revoked > int64(len(v.Revoked))
	}
	return v, nil
}

// gather adds a segment's records to v, if they come after the copy of their range and not after the cut.
//
// It goes by the timestamps of log entries, and not by when transactions committed. Each range is then
// as it once was, with the records of its open transactions, and the new cluster finishes those.
func (s *survey) gather(ctx context.Context, v *Verified, h *backuplog.Header, span keys.Span, cut clock.Timestamp, progress *Progress) error {
	for _, b := range h.Blocks {
		v.logBytes.Add(b.Bytes)
	}
	adder, size := v.changes.NewAdder(), 0
	err := h.Read(ctx, s.log(h.Shard), span, func(r backuplog.Record) error {
		size += len(r.Key) + len(r.Data)
		// A deleted span is in several pieces if their ranges have merged since.
		i := sort.Search(len(v.share)-1, func(i int) bool { return bytes.Compare(r.Key, v.share[i].End) < 0 })
		for first := i; i < len(v.share) && (i == first || r.Overlaps(v.share[i].span())); i++ {
			if r.Time <= v.share[i].Time || r.Time > cut {
				continue
			}
			if err := adder.Add(i, r); err != nil {
				return err
			}
		}
		return nil
	})
	if progress.Bytes.Add(int64(size)); err != nil {
		return err
	}
	return adder.Flush()
}

// eachSegment calls read, from several goroutines, for each shard's segments from its anchor to its end.
// It gives read the keys of v's share. It fails if a segment does not go on from the one before it.
func (s *survey) eachSegment(ctx context.Context, v *Verified, anchors, ends []int64, opts Options, progress *Progress,
	read func(context.Context, *backuplog.Header, keys.Span) error,
) error {
	if len(v.share) == 0 {
		return nil
	}
	type link struct {
		backuplog.Place
		backuplog.Mark
		previous string
	}
	var links []link
	for shard, anchor := range anchors {
		for number := anchor; number <= ends[shard]; number++ {
			links = append(links, link{Place: s.place(shard, number)})
		}
	}
	span := v.span()
	progress.InLog.Store(true)
	err := spread(ctx, cmp.Or(opts.Parallel, leastParallel), len(links), progress, func(ctx context.Context, _, i int) error {
		h, err := s.header(ctx, links[i].Shard, links[i].Number)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		links[i].previous, links[i].Mark = h.Previous, h.Mark
		return read(ctx, h, span)
	})
	for i := 1; i < len(links) && err == nil; i++ {
		if l := links[i]; l.Shard == links[i-1].Shard && l.previous != links[i-1].Cursor {
			err = fmt.Errorf("the log has a gap before %s", s.log(l.Shard).Path(backuplog.Name(l.Number)))
		} else if w, vague := vagueBetween(links[i-1].Mark, l.Mark); vague && l.Shard == 0 {
			s.vague = append(s.vague, w)
		}
	}
	return err
}
