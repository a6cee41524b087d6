// Package backup copies a running cluster into a directory or a bucket, and fills a new cluster
// from one.
//
// A backup is the whole cluster at one instant during the command: if it has a write, it
// has every write that was acknowledged before that one began. Package cut has the rules
// that make it so. Take coordinates them, and Service is each node's part. A directory
// is a backup only once it has a manifest, which is written last.
//
// A continuous backup adds a log of the feed's changes to such backups. Follow keeps one, and
// Continuous reads it.
package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	manifestName = "manifest"

	// revisionGap puts a restored cluster's revisions also above those that the old one
	// gave out after the backup, for 23 days of one range's 5,000 writes a second.
	// Otherwise a client's remembered revision could match another value.
	revisionGap = 10_000_000_000
)

// ErrUnusable means that a directory is not a whole backup that this version reads.
var ErrUnusable = errors.New("the backup cannot be restored")

var errNoManifest = errors.New("has no manifest, so it is not a backup, or is one that never finished")

// Manifest lists all that a backup holds.
type Manifest struct {
	ID      string    `json:"id"`
	Cluster string    `json:"cluster"`
	Began   time.Time `json:"began"`
	// Instant is by the clock of the machine that ran the command. It is zero in format
	// 1, whose ranges were each copied at a different moment.
	Instant time.Time `json:"instant,omitzero"`
	// IDsBefore, in Unix nanoseconds, is later than any request ID that was dated ahead of the
	// instant, and whose write the backup may hold. Format 1 does not record it, so it is then the
	// latest date that the old cluster can have taken.
	IDsBefore int64              `json:"ids_before,omitempty"`
	Policies  []placement.Policy `json:"policies"`
	Nearness  placement.Nearness `json:"round_trips"`
	// PlacementCached means that the placement range was down, so Policies and Nearness
	// are one node's last copy, and Revoked has only what the nodes that answered knew.
	PlacementCached bool `json:"placement_cached,omitempty"`
	// Prefixes, if there are any, have the only keys that were asked for. The others are among Missing.
	Prefixes [][]byte `json:"prefixes,omitempty"`
	Poll     Poll     `json:"poll,omitzero"`
	// Pieces and Missing are each in key order, and together cover every key once.
	Pieces  []Piece `json:"ranges"`
	Missing []Gap   `json:"missing,omitempty"`
	// Revoked has the certificates that were revoked by the backup's instant.
	Revoked []Revoked `json:"revoked,omitempty"`
	// Final means that the cluster could no longer go back to release 0.4.
	Final bool `json:"final,omitempty"`
}

// checkNodes returns an error unless the cluster that is to take the backup's keys understands them.
func (m *Manifest) checkNodes(about *api.DescribeResponse) error {
	if m.Final && !about.GetFinal() {
		return fmt.Errorf("the backup has keys of release %s, and cluster %s has nodes of 0.4 or can still go back to it: "+
			"start every node with the new program on an empty directory, or finalize the upgrade of a cluster that is in use", version.Release, about.GetClusterId())
	}
	return nil
}

// Revoked is an api.RevokedKey.
type Revoked struct {
	Key       []byte `json:"key"`
	Name      string `json:"name"`
	UnixMilli int64  `json:"unix_milli"`
}

func revokedFromProto(keys []*api.RevokedKey) (revoked []Revoked) {
	for _, k := range keys {
		revoked = append(revoked, Revoked{k.GetKey(), k.GetName(), k.GetUnixMilli()})
	}
	return revoked
}

func revokedToProto(revoked []Revoked) (keys []*api.RevokedKey) {
	for _, k := range revoked {
		keys = append(keys, &api.RevokedKey{Key: k.Key, Name: k.Name, UnixMilli: k.UnixMilli})
	}
	return keys
}

// Piece is one range's export, and where it is kept.
type Piece struct {
	state.Exported
	File   int   `json:"file"`
	Offset int64 `json:"offset"`
	Bytes  int64 `json:"bytes"`
	// Size is the export's length, and Bytes what it takes in the file.
	Size int64 `json:"size"`
	// Compressed means that the file has the export as a Zstandard frame, whose CRC-32C
	// is StoredChecksum. Format 1 has it as it is.
	Compressed     bool   `json:"compressed"`
	StoredChecksum uint32 `json:"stored_checksum"`
	// Time says which of the feed's changes the export has: those that are stamped up to it.
	Time clock.Timestamp `json:"timestamp,omitempty"`
}

// Gap is a span of keys whose ranges were down.
type Gap struct {
	// End is exclusive, and empty at the end of the space.
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	// Ranges leaves out any that no node which answered has a replica of.
	Ranges []ranges.ID `json:"ranges"`
}

func (g Gap) span() keys.Span { return keys.Span{Start: g.Start, End: g.End} }

func (g Gap) String() string {
	switch len(g.Ranges) {
	case 0:
		return g.span().String()
	case 1:
		return fmt.Sprintf("%v, range %d", g.span(), g.Ranges[0])
	}
	return fmt.Sprintf("%v, ranges %s", g.span(), strings.Trim(fmt.Sprint(g.Ranges), "[]"))
}

// Size returns how many keys the backup has, and the size of its data files.
func (m *Manifest) Size() (count, stored int64) {
	for _, p := range m.Pieces {
		count, stored = count+p.Keys, stored+p.Bytes
	}
	return count, stored
}

// Layout returns the cluster that a restore starts from, if it starts now. Each gap is one
// empty range. Pieces share a range where an earlier version split at too long a key.
func (m *Manifest) Layout() bootstrap.Layout {
	l := bootstrap.Layout{Policies: m.Policies, Nearness: m.Nearness, Source: bootstrap.Source{Backup: m.ID, Cluster: m.Cluster, Revision: m.firstRevision(time.Now())}}
	for _, p := range m.Pieces {
		l.Splits = append(l.Splits, p.Start)
	}
	for _, gap := range m.Missing {
		l.Splits = append(l.Splits, gap.Start)
	}
	slices.SortFunc(l.Splits, bytes.Compare)
	l.Splits = slices.DeleteFunc(l.Splits[1:], func(key []byte) bool { return len(key) > batch.MaxBoundary })
	return l
}

// firstRevision is above the revisions of the old cluster, and of those restored before now.
//
// No range uses up a revision every microsecond. So a cluster that starts from the time in
// microseconds starts above all that any earlier one has reached. A backup whose revisions are
// close to that time already needs a higher start, which then rises with the time as well.
func (m *Manifest) firstRevision(now time.Time) int64 {
	var highest int64
	for _, p := range m.Pieces {
		highest = max(highest, p.Revision)
	}
	return max(now.UnixMicro(), highest+revisionGap+max(now.Sub(m.Began).Microseconds(), 0))
}

func (m *Manifest) checkCoverage() error {
	spans := make([]keys.Span, len(m.Pieces))
	for i, p := range m.Pieces {
		spans[i] = p.span()
	}
	gaps, err := cut.Gaps(spans)
	listed := func(found keys.Span, gap Gap) bool {
		return bytes.Equal(found.Start, gap.Start) && bytes.Equal(found.End, gap.End)
	}
	if err == nil && (len(spans) == 0 || !slices.EqualFunc(gaps, m.Missing, listed)) {
		err = fmt.Errorf("its ranges leave out %v, and it lists %v as missing", gaps, m.Missing)
	}
	return err
}

// save leaves nothing behind if it fails.
func (m *Manifest) save(ctx context.Context, store objects.Store) error {
	if err := m.checkCoverage(); err != nil {
		return err
	}
	// An interruption would leave it unknown whether the backup was made.
	ctx = context.WithoutCancel(ctx)
	err := putDocumentOf(ctx, store, manifestName, m, m.Final)
	if err == nil {
		// The location may have been emptied or unmounted since the first file was written.
		err = m.checkFilesExist(ctx, store)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		err = errors.Join(err, store.Remove(ctx, manifestName))
	}
	return err
}

func loadManifest(ctx context.Context, store objects.Store) (*Manifest, error) {
	content, err := objects.Get(ctx, store, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", store.Path(""), errNoManifest)
	} else if err != nil {
		return nil, err
	}
	m := new(Manifest)
	written, err := decodeDocument(content, "its manifest", m)
	if err != nil {
		return nil, err
	}
	if written == 1 {
		for i := range m.Pieces {
			m.Pieces[i].Size = m.Pieces[i].Bytes
		}
		m.IDsBefore = m.finishedBy(ctx, store).Add(batch.IDLifetime).UnixNano()
	}
	if (written == 1) != m.Instant.IsZero() {
		return nil, errors.New("its manifest is damaged")
	}
	return m, m.checkCoverage()
}

// finishedBy returns a time by which every range had been copied. The manifest is written last, and
// copying it can only make it look newer, unless its time is lost altogether.
func (m *Manifest) finishedBy(ctx context.Context, store objects.Store) time.Time {
	now := time.Now()
	entries, _ := store.List(ctx) // The present is a safe answer.
	for _, e := range entries {
		if e.Name == manifestName && e.Modified.After(m.Began) && e.Modified.Before(now) {
			return e.Modified
		}
	}
	return now
}
