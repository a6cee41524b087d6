package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/testkit/checker"
	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// searchTimeout is for one group. A right history takes a small part of it.
	searchTimeout = 30 * time.Second
	// maxSaved bounds the histories that a run writes out.
	maxSaved = 50
)

// closedGroup is a group whose round is over, kept to be read once more at the end.
type closedGroup struct {
	*group
	told checker.Told
}

// closeGroups judges the histories of a round.
func (r *run) closeGroups(ctx context.Context, groups []*group) error {
	closed := make([]closedGroup, len(groups))
	for i, g := range groups {
		closed[i] = closedGroup{g, g.history.Told()}
		r.tally.countOps(g.history.Ops)
	}
	r.closed = append(r.closed, closed...)
	return r.judgeGroups(ctx, closed)
}

func (r *run) judgeGroups(ctx context.Context, groups []closedGroup) error {
	kv, err := r.dial(ctx)
	if err != nil {
		return err
	}
	defer kv.Close()
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, g := range groups {
		all.Go(func() error {
			unread := g.readBack(ctx, r.watch, kv)
			if unread != nil {
				g.history.Marks = nil
			}
			defer g.forget()
			return errors.Join(unread, r.judgeGroup(g))
		})
	}
	return all.Wait()
}

func (r *run) judgeGroup(g closedGroup) error {
	var belied []error
	if g.history.Marks != nil {
		belied = g.told.Check(g.history.Group, g.history.Marks)
	}
	for _, err := range belied {
		if errors.Is(err, checker.ErrHappened) {
			r.broke(&r.tally.refusals, "%v", err)
		} else {
			r.broke(&r.tally.durable, "%v", err)
		}
	}
	began := time.Now()
	err := g.history.Check(searchTimeout)
	r.tally.searched(time.Since(began))
	if err != nil {
		r.broke(&r.tally.linearizable, "%v", err)
	}
	if err == nil && len(belied) == 0 {
		return nil
	}
	return r.saveHistory(g.history)
}

func (r *run) saveHistory(h checker.History) error {
	n := r.saved.Add(1)
	if n > maxSaved {
		return nil
	}
	name := fmt.Sprint("history-", n)
	r.log.note("the history of %s is in %s.json and %s.html", h.Group, name, name)
	var page bytes.Buffer
	return errors.Join(saveJSON(filepath.Join(r.dir, name+".json"), h),
		h.Draw(&page, searchTimeout), os.WriteFile(filepath.Join(r.dir, name+".html"), page.Bytes(), 0o644))
}

func saveJSON[T checker.History | []checker.Tenure | Result](path string, value T) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// audit reads everything back once more, since a later round's faults could lose
// what an earlier round wrote.
func (r *run) audit(ctx context.Context) error {
	if err := r.judgeGroups(ctx, r.closed); err != nil {
		return err
	}
	kv, err := r.dial(ctx)
	if err != nil {
		return err
	}
	defer kv.Close()
	if _, err := r.posts.Seek(0, io.SeekStart); err != nil {
		return err
	}
	v, err := workload.Verify(ctx, ledger.New(kv), r.posts, requestTimeout, func(int64) {})
	r.tally.posts, r.tally.merchants = v.Posts, v.Merchants
	if v.Err() != nil {
		r.broke(&r.tally.ledger, "at the end: %v", v.Err())
	}
	return errors.Join(err, r.checkBanks(ctx, kv, time.Now()))
}

// judgeRecords judges what needs no cluster. The watch must have stopped.
func (r *run) judgeRecords() error {
	changes, overlaps := r.watch.tenures.Check()
	r.tally.leaseChanges, r.tally.sightings = changes, r.watch.sightings
	for _, err := range overlaps {
		r.broke(&r.tally.exclusive, "%v", err)
	}
	// A node that panics just before it is killed or restarted is never found dead.
	logs, err := fs.Glob(os.DirFS(filepath.Join(r.dir, labDir)), "*.log")
	if err != nil {
		return err
	}
	for _, name := range logs {
		path := filepath.Join(r.dir, labDir, name)
		log, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(log) {
			if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
				r.broke(&r.tally.sound, "%s has %s", path, bytes.TrimSpace(line))
			}
		}
	}
	return saveJSON(filepath.Join(r.dir, "leases.json"), r.watch.tenures.All())
}
