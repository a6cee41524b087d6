package backup

import "fmt"

// MaxShards bounds the commands that share one backup or restore.
const MaxShards = 1024

// Shard is one of Count commands that share the work, counted from 0. The zero value does all of it.
type Shard struct{ Index, Count int }

func (s Shard) count() int     { return max(s.Count, 1) }
func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.count()) }

// share returns the pieces that the shard restores. The shards take consecutive pieces, of about equal total size.
func (s Shard) share(pieces []Piece) []Piece {
	var total, before int64
	for _, p := range pieces {
		total += p.Size
	}
	first, end := 0, 0
	for _, p := range pieces {
		// A piece goes to the shard that has its middle byte.
		owner := int((before + p.Size/2) * int64(s.count()) / (total + 1))
		if before += p.Size; owner < s.Index {
			first++
		}
		if owner <= s.Index {
			end++
		}
	}
	return pieces[first:end]
}
