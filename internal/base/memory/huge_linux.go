package memory

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// lookEvery is how often the process's memory is searched for small pages.
	lookEvery = 2 * time.Second
	// busyLooks is how many looks in a row must find the process busy. The work takes about a second
	// of CPU, which a burst would not repay, and which a node that has just met one cannot spare.
	busyLooks = 30
	// restFactor keeps the work to a tenth of a core, by resting so many times as long as each step took.
	restFactor = 9
	// recheckAfter is the number of looks after which a huge page is made again, in case it has
	// been broken up and filled again between two of them. That costs little if it has not.
	recheckAfter = 64
)

// UseHugePages replaces the process's small pages with huge ones until ctx ends, while busy says that
// this is worth it. A node touches memory all over its heap, and with small pages nearly each touch
// misses the TLB. It does nothing before Linux 6.1, or where huge pages have been turned off.
//
// It does not simply mark the heap as wanting them. Whichever goroutine first touched a page would
// then wait for the whole of it, which takes 5 ms where a hypervisor must supply the memory, and a
// heap that grew quickly would stall the node. See journal/huge-pages.md.
func UseHugePages(ctx context.Context, busy func() bool) {
	if setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || strings.Contains(string(setting), "[never]") {
		return
	}
	scratch, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	defer func() { _ = unix.Munmap(scratch) }()
	spare := roundUp(uintptr(unsafe.Pointer(unsafe.SliceData(scratch))))
	advise(spare, unix.MADV_HUGEPAGE)
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, spare, 0, unix.MADV_COLLAPSE); errno != 0 {
		return // Advice for no bytes fails only if the kernel does not know it.
	}

	// filledFor counts the looks in a row that have found each page in use.
	var filledFor map[uintptr]int
	for busyFor := 0; rest(ctx, lookEvery); {
		if busyFor++; !busy() {
			busyFor = 0
		}
		if busyFor < busyLooks {
			continue
		}
		maps, _ := os.ReadFile("/proc/self/maps") // Without it there are no pages.
		before := filledFor
		filledFor = map[uintptr]int{}
		for _, page := range pagesIn(string(maps)) {
			if !page.code && !isFilled(page.start) {
				continue
			}
			// Waiting for a second look passes over memory that only a burst has used.
			if filledFor[page.start] = before[page.start] + 1; filledFor[page.start]%recheckAfter == 2 {
				began := time.Now()
				collapse(page.start, spare)
				if !rest(ctx, restFactor*time.Since(began)) {
					return
				}
			}
		}
	}
}

func rest(ctx context.Context, d time.Duration) (goOn bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// page is a stretch of memory that could be one huge page.
type page struct {
	start uintptr
	code  bool
}

// pagesIn reads the text of /proc/self/maps, and returns the pages of code and of private memory.
func pagesIn(maps string) (pages []page) {
	for line := range strings.Lines(maps) {
		var from, to uintptr
		var mode string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); err != nil || mode != "r-xp" && mode != "rw-p" {
			continue
		}
		for start := roundUp(from); start+hugePage <= to; start += hugePage {
			pages = append(pages, page{start, mode == "r-xp"})
		}
	}
	return pages
}

func roundUp(address uintptr) uintptr { return (address + hugePage - 1) &^ (hugePage - 1) }

// isFilled reports whether seven eighths of a page are in memory, so that making it huge takes little more.
func isFilled(start uintptr) bool {
	var room [hugePage / 4096]byte
	resident := room[:hugePage/os.Getpagesize()]
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugePage, uintptr(unsafe.Pointer(&room))); errno != 0 {
		return false
	}
	count := 0
	for _, flags := range resident {
		count += int(flags & 1)
	}
	return count >= len(resident)*7/8
}

// collapse copies a page's contents into a huge one. Whoever touches it meanwhile must wait. So a huge
// page is first filled at spare and freed, and the kernel then hands out that one, which is ready for use.
func collapse(start, spare uintptr) {
	advise(spare, unix.MADV_POPULATE_WRITE)
	advise(spare, unix.MADV_DONTNEED)
	advise(start, unix.MADV_COLLAPSE)
}

// advise ignores a refusal, which costs only speed.
func advise(start uintptr, advice int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugePage, uintptr(advice))
}
