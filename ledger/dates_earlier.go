package ledger

import (
	"context"
)

// An entry of release 0.2 has only its poster's time, which may be far ahead. It cannot have been committed after
// the next entry that has its time of commit. Without that bound, dates would be too far out of order to be searched.

// datedBlock is how many entries are read at once in search of that one.
const datedBlock = 256

// commitDate is the date of an entry that has its time of commit.
type commitDate struct {
	seq  int64
	date Date
}

// nextCommitDate returns the date of the next entry after seq that has its time of commit, or LastDate if
// none comes before the next mark. It reads nothing past that mark, so its answer lasts once there is one.
func (c *calendar) nextCommitDate(ctx context.Context, seq int64) (Date, error) {
	end := c.head.seq
	if next := c.nextMark(seq); next < len(c.marks) {
		end = c.marks[next].seq
	}
	firstIn := func(block int64) (Date, error) {
		commits, err := c.commitsIn(ctx, block)
		for _, commit := range commits {
			if seq < commit.seq && commit.seq <= end {
				return commit.date, err
			}
		}
		return LastDate, err
	}
	own, last := seq/datedBlock, end/datedBlock
	if date, err := firstIn(own); err != nil || date < LastDate {
		return date, err
	}
	// Blocks that are all from 0.2 come before the others, unless its programs went on posting alone after the upgrade.
	without, err := countWhile(last, func(block int64) (bool, error) {
		if block <= own || block > last {
			return block <= own, nil
		}
		date, err := firstIn(block)
		return date == LastDate, err
	})
	if err != nil || without == last {
		return LastDate, err
	}
	return firstIn(without + 1)
}

func (c *calendar) commitsIn(ctx context.Context, block int64) ([]commitDate, error) {
	commits, read := c.commits[block]
	if read {
		return commits, nil
	}
	first, last := max(1, block*datedBlock), min(c.head.seq, (block+1)*datedBlock-1)
	err := c.in.m.walk(ctx, c.in.scanGroup, c.in.scanArchive, first, last, func(e storedEntry) error {
		if e.timing.isOfCommit() {
			commits = append(commits, commitDate{e.Seq, DateOf(e.Time)})
		}
		return nil
	})
	if err == nil {
		c.commits[block] = commits
	}
	return commits, err
}
