package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/router"
)

const (
	warmWait = 3 * time.Second
	// warmPages is 131,072 ranges. A larger directory is fetched as keys need it.
	warmPages = 256
)

// Preload caches the directory for span. It is for what Dial does not load. The
// client can then reach those ranges even if the system ranges go down.
func (c *Client) Preload(ctx context.Context, span Span) error {
	_, err := c.load(ctx, span, math.MaxInt)
	return err
}

// warm loads what Dial's first page left, while life lasts. It waits for that a
// little, unless ctx ends.
func (c *Client) warm(ctx, life context.Context, rest Span) {
	ctx, done := context.WithTimeout(ctx, warmWait)
	go func() {
		defer done()
		_, _ = c.load(life, rest, warmPages-1) // After an error, requests fetch what they need.
	}()
	<-ctx.Done()
}

// load caches span's part of the directory, up to so many pages. It returns what
// is left, or nil.
func (c *Client) load(ctx context.Context, span Span, pages int) (rest *Span, err error) {
	for range pages {
		if span.Start, err = c.loadPage(ctx, span.Start); err != nil {
			return nil, err
		}
		if span.Start == "" || span.End != "" && span.Start >= span.End {
			return nil, nil
		}
	}
	return &span, nil
}

// loadPage caches the page that starts with key's range, and returns its end.
func (c *Client) loadPage(ctx context.Context, key string) (end string, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	page, err := c.locator.locate(ctx, &api.LocateRequest{Key: []byte(key), Limit: router.PageSize})
	if err != nil {
		return "", fmt.Errorf("%w: no node could read the directory: %w", ErrUnavailable, err)
	}
	c.router.Learn(page)
	if n := len(page.Ranges); n > 0 {
		end = string(page.Ranges[n-1].Range.GetEnd())
		if end == "" || end > key {
			return end, nil
		}
	}
	return "", fmt.Errorf("%w: the directory has no range for %q yet", ErrUnavailable, key)
}
