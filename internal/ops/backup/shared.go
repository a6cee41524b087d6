package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/cut"
)

// Several commands can share the copying of one instant. Shard 0 chooses the instant, and posts a
// plan. Each shard copies its ranges into files of its own, and the others then post reports,
// from which shard 0 makes the manifest.

// errShareKept is a failure after a shard has reported. Shard 0 may yet name its files in a manifest, so they must stay.
var errShareKept = errors.New("this shard's files were kept, since shard 0 may still finish the backup")

var errOtherRun = errors.New("has copied for an earlier run of shard 0, or runs an earlier release: start all the shards again, with the same program")

// plan tells the other shards what to copy, and from where.
type plan struct {
	Backup  string       `json:"backup"`
	Cluster string       `json:"cluster"`
	Epoch   cut.Epoch    `json:"epoch"`
	Sources []planSource `json:"sources"`
	// Ranges has a list for each shard.
	Ranges [][]ranges.ID `json:"ranges"`
}

type planSource struct {
	Addr    string      `json:"addr"`
	Process cut.Process `json:"process"`
}

// report lists what one shard has made durable.
type report struct {
	// Backup is that of the plan which the shard followed, and so names the instant.
	Backup    string  `json:"backup"`
	Pieces    []Piece `json:"ranges"`
	IDsBefore int64   `json:"ids_before"`
	Poll      Poll    `json:"poll,omitzero"`
}

func (c *coordinator) takeShared(ctx context.Context, files *fileSet) (m *Manifest, err error) {
	if err := checkEmpty(ctx, files.store, teamFolder); err != nil {
		return nil, err
	}
	t, err := joinTeam(ctx, files.store, c.opts)
	if err != nil {
		return nil, err
	}
	defer func() { t.leave(ctx, err) }()
	if c.opts.Shard.Index == 0 {
		if m, err = c.leadTeam(t.ctx, t, files); err != nil {
			return nil, cmp.Or(context.Cause(t.ctx), err)
		}
		return m, m.save(ctx, files.store)
	}
	copied, err := c.copyShare(t.ctx, t, files)
	if err != nil {
		return nil, cmp.Or(context.Cause(t.ctx), err)
	}
	return handOver(ctx, t, copied)
}

// leadTeam returns the manifest once every shard has copied its share.
func (c *coordinator) leadTeam(ctx context.Context, t *team, files *fileSet) (*Manifest, error) {
	for index := range t.shard.Count {
		other := Shard{index, t.shard.Count}
		c.progress.Waiting.Store(new(fmt.Sprintf("shard %v has not started", other)))
		if err := t.await(memberName(other)); err != nil {
			return nil, err
		}
	}
	c.progress.Waiting.Store(nil)
	release, err := claim(ctx, files.store, c.opts)
	if err != nil {
		return nil, err
	}
	defer release()
	t.claimed = true
	m, err := c.newManifest(ctx)
	if err != nil {
		return nil, err
	}
	in, err := c.choose(ctx)
	if err != nil {
		return nil, err
	}
	defer in.release(ctx)
	if err := c.addSettings(ctx, m); err != nil {
		return nil, err
	}
	p := in.plan(m.ID, t.shard.Count)
	if err := cmp.Or(putDocument(ctx, t.folder, planName, p), in.keepOnly(p.Ranges[0])); err != nil {
		return nil, err
	}
	if m.Pieces, err = in.copyAll(ctx, files, newMeter(c.opts.BytesPerSecond, c.progress)); err != nil {
		return nil, err
	}
	if m.Poll, err = in.poll(ctx); err != nil {
		return nil, err
	}
	m.Instant, m.Missing, m.IDsBefore = in.at, in.missing, in.idsBefore
	for index := 1; index < t.shard.Count; index++ {
		r, err := awaitDocument[report](t, reportName(index))
		if err != nil {
			return nil, err
		}
		if r.Backup != m.ID {
			return nil, fmt.Errorf("shard %v %w", Shard{index, t.shard.Count}, errOtherRun)
		}
		m.Pieces, m.IDsBefore, m.Poll = append(m.Pieces, r.Pieces...), max(m.IDsBefore, r.IDsBefore), m.Poll.with(r.Poll)
	}
	slices.SortFunc(m.Pieces, func(a, b Piece) int { return bytes.Compare(a.Start, b.Start) })
	return m, nil
}

func (in *instant) plan(backup string, shards int) plan {
	p := plan{Backup: backup, Cluster: in.id, Epoch: in.epoch, Ranges: make([][]ranges.ID, shards)}
	for _, s := range in.sources {
		p.Sources = append(p.Sources, planSource{s.addr, s.process})
	}
	for i, m := range in.marks {
		p.Ranges[i%shards] = append(p.Ranges[i%shards], m.id)
	}
	return p
}

// keepOnly leaves the other ranges to other shards.
func (in *instant) keepOnly(ids []ranges.ID) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.marks = nil
	for _, id := range ids {
		if in.found[id] == nil {
			return fmt.Errorf("copying range %d: %w", id, errPinsLost)
		}
		in.marks = append(in.marks, in.found[id])
	}
	return nil
}

// copyShare does the work of a shard other than the first.
func (c *coordinator) copyShare(ctx context.Context, t *team, files *fileSet) (r report, err error) {
	if _, err := c.describe(ctx, anyDescription()); err != nil {
		return r, err
	}
	c.progress.Waiting.Store(new("shard 0 has not chosen one"))
	p, err := awaitDocument[plan](t, planName)
	c.progress.Waiting.Store(nil)
	if err != nil {
		return r, err
	}
	if p.Cluster != c.id || len(p.Ranges) != t.shard.Count {
		return r, fmt.Errorf("shard 0 is one of %d that copy cluster %s, and this is shard %v of cluster %s", len(p.Ranges), p.Cluster, t.shard, c.id)
	}
	in := &instant{cluster: c.cluster, epoch: p.Epoch, named: cut.Named{}, found: map[ranges.ID]*mark{}}
	for _, s := range p.Sources {
		conn, err := c.conns.Conn(s.Addr)
		if err != nil {
			return r, err
		}
		in.named[s.Process] = true
		in.sources = append(in.sources, &source{BackupClient: api.NewBackupClient(conn), addr: s.Addr, process: s.Process})
	}
	err = in.awaitMarks(ctx)
	defer in.following.Wait()
	defer in.stopFollowing()
	// Shard 0 has decided what to do about any ranges that are down.
	if _, down := errors.AsType[*DownError](err); err == nil || down {
		err = in.keepOnly(p.Ranges[t.shard.Index])
	}
	if err == nil {
		r.Pieces, err = in.copyAll(ctx, files, newMeter(c.opts.BytesPerSecond, c.progress))
		r.Backup, r.IDsBefore = p.Backup, in.idsBefore
	}
	if err == nil {
		r.Poll, err = in.poll(ctx)
	}
	return r, err
}

// handOver posts a shard's report, and waits to learn whether shard 0 finishes the backup.
func handOver(ctx context.Context, t *team, r report) (*Manifest, error) {
	why := putDocument(ctx, t.folder, reportName(t.shard.Index), r)
	if why == nil {
		<-t.ctx.Done()
		why = context.Cause(t.ctx)
	}
	ctx, cancel := outlast(ctx, t.opts.Timeout)
	defer cancel()
	// Shard 0 removes its plan after it has saved any manifest, so they are read in that order.
	p, err := getDocument[plan](ctx, t.folder, planName)
	ended := errors.Is(why, errLeft) || errors.Is(err, fs.ErrNotExist) || err == nil && p.Backup != r.Backup
	switch m, err := loadManifest(ctx, t.store); {
	case err == nil && m.ID == r.Backup:
		return m, nil
	case ended && errors.Is(err, errNoManifest):
		return nil, why
	}
	return nil, errors.Join(why, errShareKept)
}
