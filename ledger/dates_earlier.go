package ledger

import (
	"context"
	"math/big"
	"sync"
)

// An entry of release 0.2 has only its poster's time, which may be far ahead. It cannot have been committed after
// the next entry that has its time of commit. Without that bound, dates would be too far out of order to be searched.

// The search for that one reads blocks of entries, and more of them at once the longer it goes on.
const datedBlock, blocksAtOnce = 256, 32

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
	// Programs of 0.2 may have gone on posting after the upgrade, so no block says anything of another.
	atOnce := int64(1)
	for block := max(seq/datedBlock, c.searched.past(seq)); block <= end/datedBlock; block++ {
		c.searched = searchedFrom{seq, block}
		if _, read := c.commits[block]; !read && !c.undatedBlocks().has(block) {
			if err := c.readBlocks(ctx, block, min(atOnce, end/datedBlock-block+1)); err != nil {
				return 0, err
			}
			atOnce = min(2*atOnce, blocksAtOnce)
		}
		for _, commit := range c.commits[block] {
			if seq < commit.seq && commit.seq <= end {
				return commit.date, nil
			}
		}
	}
	return LastDate, nil
}

// searchedFrom says that no entry between seq and the start of block has its time of commit.
type searchedFrom struct{ seq, block int64 }

// past returns the first block that a search from seq need look at, or 0.
func (s searchedFrom) past(seq int64) int64 {
	if seq < s.seq {
		return 0
	}
	return s.block
}

// undatedBlocks has a bit for each whole block of one history in which no entry has its time of commit.
// So a Ledger reads a long history from 0.2 only once, and a call that runs out of time helps its repeat.
type undatedBlocks struct {
	// created and era name the history, as in a seal.
	created int64
	era     uint64
	mu      sync.Mutex
	bits    big.Int
}

func (c *calendar) undatedBlocks() *undatedBlocks {
	l, m := c.in.l, c.in.m
	blocks := l.undated.get(m)
	if blocks == nil || blocks.created != c.head.created || blocks.era != c.in.era {
		blocks = &undatedBlocks{created: c.head.created, era: c.in.era}
		l.undated.set(m, blocks)
	}
	return blocks
}

func (u *undatedBlocks) has(block int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.bits.Bit(int(block)) == 1
}

func (u *undatedBlocks) add(block int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bits.SetBit(&u.bits, int(block), 1)
}

func (c *calendar) readBlocks(ctx context.Context, from, count int64) error {
	found, undated, reads := make([][]commitDate, count), c.undatedBlocks(), c.in.l.together()
	for i := range count {
		in, block := *c.in, from+i // A history serves one goroutine.
		reads.Go(func() error {
			first, last := max(1, block*datedBlock), (block+1)*datedBlock-1
			err := in.l.walk(ctx, in.m, in.scanGroup, in.scanArchive, first, min(last, c.head.seq), func(e storedEntry) error {
				if e.timing.isOfCommit() {
					found[i] = append(found[i], commitDate{e.Seq, DateOf(e.Time)})
				}
				return nil
			})
			if err == nil && len(found[i]) == 0 && last <= c.head.seq {
				undated.add(block)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for i, commits := range found {
		c.commits[from+int64(i)] = commits
	}
	return nil
}
