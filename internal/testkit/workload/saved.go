package workload

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

// savedPost is one line of the record of acknowledged posts.
type savedPost struct {
	Region   string `json:"region"`
	Merchant uint32 `json:"merchant"`
	ID       string `json:"id"`
	Seq      int64  `json:"seq"`
	Balance  int64  `json:"balance"`
}

// savedPosts writes that record. A nil one writes nothing.
type savedPosts struct {
	mu  sync.Mutex
	out *bufio.Writer
}

func (s *savedPosts) add(m ledger.Merchant, id string, r ledger.Receipt) {
	if s == nil {
		return
	}
	line, _ := json.Marshal(savedPost{m.Region, m.Number, id, r.Seq, r.Balance}) // strings and integers always encode
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = s.out.Write(append(line, '\n')) // an error sticks, and flush returns it
}

func (s *savedPosts) flush() error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.Flush()
}

// Finder is what Verify reads. *ledger.Ledger implements it.
type Finder interface {
	Lookup(ctx context.Context, m ledger.Merchant, id string) (ledger.Entry, error)
	Audit(ctx context.Context, m ledger.Merchant, visit func(ledger.Entry)) (ledger.Statement, error)
}

// Verification is the result of Verify.
type Verification struct {
	Posts     int64 `json:"posts"`
	Merchants int   `json:"merchants"`
	Problems
}

// Verify checks that each post which a run wrote to Config.Acknowledged is
// stored as its receipt said, and that its merchant reconciles. It only reads.
// timeout bounds the look-up of one post, and progress is told of each.
//
// It returns an error if it could not finish; the verdict is the result's Err.
func Verify(ctx context.Context, l Finder, acknowledged io.Reader, timeout time.Duration, progress func(posts int64)) (Verification, error) {
	var v Verification
	var found problemLog
	checks := newChecks(ctx, &found, timeout)
	reconciled := map[ledger.Merchant]bool{}
	err := readSaved(acknowledged, func(p savedPost) bool {
		m := ledger.Merchant{Region: p.Region, Number: p.Merchant}
		v.Posts++
		progress(v.Posts)
		if !reconciled[m] {
			reconciled[m] = true
			checks.start(m, func(ctx context.Context, progressed func()) error {
				_, err := l.Audit(ctx, m, func(ledger.Entry) { progressed() })
				return err
			})
		}
		return checks.start(m, func(ctx context.Context, _ func()) error {
			e, err := l.Lookup(ctx, m, p.ID)
			switch {
			case errors.Is(err, ledger.ErrNotFound):
				return wrong("lost: post %q was acknowledged as entry %d and is gone", p.ID, p.Seq)
			case err == nil && (e.ID != p.ID || e.Seq != p.Seq || e.Balance != p.Balance || !intact(m, e)):
				return wrong("post %q, acknowledged as entry %d with balance %d, has changed: it is entry %d with balance %d",
					p.ID, p.Seq, p.Balance, e.Seq, e.Balance)
			}
			return err
		})
	})
	err = errors.Join(err, checks.wait())
	if err == nil && v.Posts == 0 {
		err = errors.New("the record has no posts, so there is nothing to verify")
	}
	v.Merchants, v.Problems = len(reconciled), found.snapshot()
	return v, err
}

// readSaved calls visit for each post until it returns false.
func readSaved(r io.Reader, visit func(savedPost) bool) error {
	lines := bufio.NewReader(r)
	for n := 1; ; n++ {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return nil // a last line with no end is from a run that was killed while writing it
		}
		var p savedPost
		if err == nil {
			err = json.Unmarshal(line, &p)
		}
		if err != nil {
			return fmt.Errorf("line %d is not a saved post: %w", n, err)
		}
		if !visit(p) {
			return nil
		}
	}
}
