package backup

import (
	"context"
	"fmt"
	"math"
	"strconv"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
)

// A week's log has 300,000 segments, which a bucket takes half a minute to list. So only a survey lists them all.

func segmentNumbers(names []string) (numbers []int64) {
	for _, name := range names {
		if number, err := strconv.ParseInt(name, 10, 64); err == nil && name == backuplog.Name(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// segments returns the numbers of a shard's segments, in order.
func (c *Continuous) segments(ctx context.Context, shard int) ([]int64, error) {
	names, err := listNames(ctx, c.log(shard))
	return segmentNumbers(names), err
}

// segmentsAfter is objects.Store.NamesAfter for a shard's segments.
func (c *Continuous) segmentsAfter(ctx context.Context, shard int, number int64) (numbers []int64, more bool, _ error) {
	for after := backuplog.Name(number); ; {
		names, more, err := c.log(shard).NamesAfter(ctx, after)
		if numbers = segmentNumbers(names); len(numbers) > 0 || !more {
			return numbers, more, err
		}
		after = lastOf(names)
	}
}

// lastSegment returns the number of a shard's last segment, or zero. It doubles its guess, and then halves its error.
func (c *Continuous) lastSegment(ctx context.Context, shard int) (int64, error) {
	least, most := int64(0), int64(math.MaxInt64)
	for least < most {
		guess := least + min(least, (most-least)/2)
		switch numbers, more, err := c.segmentsAfter(ctx, shard, guess); {
		case err != nil:
			return 0, err
		case len(numbers) == 0:
			most = guess
		case more:
			least = lastOf(numbers)
		default:
			return lastOf(numbers), nil
		}
	}
	return least, nil
}

// lastSegments returns lastSegment for each shard.
func (c *Continuous) lastSegments(ctx context.Context) ([]int64, error) {
	last := make([]int64, c.Shards)
	return last, spread(ctx, leastParallel, c.Shards, new(Progress), func(ctx context.Context, _, shard int) (err error) {
		last[shard], err = c.lastSegment(ctx, shard)
		return err
	})
}

// lastHeader returns that of a shard's last segment, or an empty one if it has none.
func (c *Continuous) lastHeader(ctx context.Context, shard int) (*backuplog.Header, error) {
	number, err := c.lastSegment(ctx, shard)
	if number == 0 {
		return new(backuplog.Header), err
	}
	return c.header(ctx, shard, number)
}

func (c *Continuous) missingSegment(shard int, number int64) error {
	return fmt.Errorf("%s %w", c.log(shard).Path(backuplog.Name(number)), errMissing)
}

// checkSegmentsExist returns errMissing unless a shard has every segment from first to last.
func (c *Continuous) checkSegmentsExist(ctx context.Context, shard int, first, last int64) error {
	// checkPage returns the first number that it has not seen.
	checkPage := func(ctx context.Context, next int64) (int64, error) {
		numbers, _, err := c.segmentsAfter(ctx, shard, next-1)
		if err == nil && (len(numbers) == 0 || numbers[0] != next) {
			err = c.missingSegment(shard, next)
		}
		for ; len(numbers) > 0 && numbers[0] == next; numbers = numbers[1:] {
			next++
		}
		return next, err
	}
	rest, err := checkPage(ctx, first)
	if err != nil || rest > last {
		return err
	}
	each := max(rest-first, (last-rest)/leastParallel+1)
	return spread(ctx, leastParallel, int((last-rest)/each+1), new(Progress), func(ctx context.Context, _, i int) (err error) {
		from := rest + int64(i)*each
		for next := from; err == nil && next < from+each && next <= last; {
			next, err = checkPage(ctx, next)
		}
		return err
	})
}
