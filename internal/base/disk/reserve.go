package disk

// Less than minReserve may not hold a flush and the compaction that follows it.
const minReserve = 512 << 20

// MaxReserve is the Reserve of a large disk.
const MaxReserve = 4 << 30

// Reserve is the free space that deletes, compactions and the log need on a disk of the given size.
// It is a twentieth of the disk, within the bounds, and a quarter at most.
func Reserve(total uint64) uint64 { return min(max(total/20, minReserve), MaxReserve, total/4) }
