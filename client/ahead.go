package client

import (
	"context"
	"iter"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/router"
)

const (
	// aheadAfter is how many small ranges a scan or delete takes in turn before it pays for a look at the directory.
	aheadAfter = 4
	// A scan then reads up to maxAhead ranges at once, and glanceBytes of each, which is 16 MiB in all.
	maxAhead, glanceBytes = 256, 64 << 10
)

// cutter divides a span at its ranges' edges, in the order of a scan. The directory may be
// stale, so a piece may be only part of a range, or cross several.
type cutter struct {
	client  *Client
	reverse bool
	// edges were listed by the directory, and are in that order.
	edges []string
	// exhausted means that the directory is down, or lists no more. It is not asked again.
	exhausted bool
}

// cut returns up to n consecutive pieces from the front of span. Without the directory that is the whole span.
func (k *cutter) cut(ctx context.Context, span Span, n int) (pieces []Span) {
	outside := func(edge string) bool { return edge <= span.Start || span.End != "" && edge >= span.End }
	if k.edges = slices.DeleteFunc(k.edges, outside); len(k.edges) == 0 && !k.exhausted {
		k.edges = slices.DeleteFunc(k.locate(ctx, span), outside)
		k.exhausted = len(k.edges) == 0
	}
	for _, edge := range k.edges[:min(len(k.edges), n)] {
		if k.reverse {
			pieces, span.End = append(pieces, Span{edge, span.End}), edge
		} else {
			pieces, span.Start = append(pieces, Span{span.Start, edge}), edge
		}
	}
	if len(pieces) < n {
		pieces = append(pieces, span)
	}
	return pieces
}

func (k *cutter) locate(ctx context.Context, span Span) (edges []string) {
	c := k.client
	if c.locator == nil {
		return nil
	}
	req := &api.LocateRequest{Key: []byte(span.Start), Limit: 2 * router.PageSize}
	if k.reverse {
		req.Key, req.Before = []byte(span.End), true
	}
	ctx, cancel := context.WithTimeout(ctx, loadNextAfter)
	defer cancel()
	answer, err := c.locator.locate(ctx, req)
	if err != nil {
		return nil
	}
	page, _ := c.router.Learn(api.Space_SPACE_USER, answer) // A page that is malformed has no routes.
	for _, route := range page.Routes {
		edges = append(edges, string(route.Start))
	}
	if edges = append(edges, string(page.End)); k.reverse {
		slices.Reverse(edges)
	}
	return edges
}

// after returns what is left of span once the piece at its front is done.
func (s Span) after(piece Span, reverse bool) *Span {
	switch {
	case piece == s:
		return nil
	case reverse:
		return s.rest([]byte(piece.Start), true)
	}
	return s.rest([]byte(piece.End), false)
}

// parts yields span a range at a time, until a limit of opts runs out or it has yielded an error. Each part's
// Rest is all that is left of the span. While ranges turn out small, it reads ever more of them ahead.
func (c *Client) parts(ctx context.Context, span Span, opts ScanOptions) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		s := scanner{cutter: cutter{client: c, reverse: opts.Reverse}, opts: opts, rest: &span}
		for s.rest != nil {
			if s.small < aheadAfter {
				part, err := c.scanOnce(ctx, *s.rest, s.opts)
				s.give(part, err, yield)
			} else {
				s.readAhead(ctx, yield)
			}
		}
	}
}

// scanner is the place of one scan.
type scanner struct {
	cutter
	// opts has what is left of the limits.
	opts ScanOptions
	// rest is nil once the scan is over.
	rest *Span
	// small counts the ranges in a row that a glance would have read whole.
	small int
}

func (s *scanner) give(part Page, err error, yield func(Page, error) bool) {
	if s.small++; sizeOf(part.KeyValues) >= glanceBytes {
		s.small = 0
	}
	spent := s.opts.spend(part.KeyValues)
	if s.rest = part.Rest; !yield(part, err) || spent || err != nil {
		s.rest = nil
	}
}

// readAhead glances at several ranges at once, and takes the answers in order. So a range
// that is down delays the scan only if the scan gets that far.
func (s *scanner) readAhead(ctx context.Context, yield func(Page, error) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type glance struct {
		Page
		err error
	}
	opts := s.opts
	if opts.MaxBytes <= 0 || opts.MaxBytes > glanceBytes {
		opts.MaxBytes = glanceBytes
	}
	pieces := s.cut(ctx, *s.rest, min(aheadAfter*s.small, maxAhead))
	glances := make([]chan glance, len(pieces))
	for i, piece := range pieces {
		glances[i] = make(chan glance, 1)
		go func() {
			part, err := s.client.scanOnce(ctx, piece, opts)
			glances[i] <- glance{part, err}
		}()
	}
	for i, piece := range pieces {
		g := <-glances[i]
		if left := s.opts; i > 0 && left.spend(g.KeyValues) {
			s.small = 0 // The earlier ranges have used part of the limits, so this may have too many keys.
			return
		}
		whole := g.Rest == nil
		switch {
		case whole:
			g.Rest = s.rest.after(piece, s.reverse)
		case s.reverse:
			g.Rest.Start = s.rest.Start
		default:
			g.Rest.End = s.rest.End
		}
		if s.give(g.Page, g.err, yield); s.rest == nil || !whole {
			return
		}
	}
}
