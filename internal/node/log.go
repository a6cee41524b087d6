package node

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logQueue is how many lines may wait for a stalled log. More are dropped.
	logQueue = 4096
	// logFlushTime is how long a stopping node waits for its last lines.
	logFlushTime = time.Second
)

// logWriter never blocks. The log may be on the disk that has stalled, and a node
// must be able to fall silent, and to say why over HTTP, all the same.
type logWriter struct {
	lines   chan []byte // nil asks the goroutine to finish
	dropped atomic.Int64
	done    chan struct{}
}

func newLogWriter(out io.Writer) *logWriter {
	w := &logWriter{lines: make(chan []byte, logQueue), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for line := <-w.lines; line != nil; line = <-w.lines {
			_, _ = out.Write(line) // There is nowhere to report a broken log.
			if len(w.lines) == 0 && w.dropped.Load() > 0 {
				fmt.Fprintf(out, "level=WARN msg=\"the log fell behind\" dropped=%d\n", w.dropped.Swap(0))
			}
		}
	}()
	return w
}

func (w *logWriter) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.dropped.Add(1)
	}
	return len(line), nil
}

// close waits briefly for the lines so far to be written.
func (w *logWriter) close() {
	timeout := time.After(logFlushTime)
	select {
	case w.lines <- nil:
	case <-timeout:
		return
	}
	select {
	case <-w.done:
	case <-timeout:
	}
}
