package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"
)

var errHung = errors.New("the destination has not answered")

// within stops waiting for a call on the file at path after limit, and leaves it running. No
// such call can be interrupted, and on a dead network mount it never returns.
func within(ctx context.Context, limit time.Duration, path string, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(limit):
		return &fs.PathError{Op: "write", Path: path, Err: fmt.Errorf("%w for %v", errHung, limit)}
	}
}

// patientWriter fails if one write takes longer than limit. Every node keeps its pins, and
// with them all that is overwritten, for as long as the command waits.
type patientWriter struct {
	ctx   context.Context
	to    io.Writer
	path  string
	limit time.Duration
}

func (w patientWriter) Write(p []byte) (int, error) {
	kept := bytes.Clone(p)
	err := within(w.ctx, w.limit, w.path, func() error {
		_, err := w.to.Write(kept)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}
