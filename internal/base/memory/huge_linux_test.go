package memory

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyWholePagesOfCodeAndPrivateMemoryAreChosen(t *testing.T) {
	const maps = `00402000-00900000 r-xp 00002000 fe:00 1 /bin/leasekeeper
00a00000-00e00000 rw-p 00000000 00:00 0
00e00000-00fff000 rw-p 00000000 00:00 0
01000000-02000000 ---p 00000000 00:00 0
02000000-03000000 rw-s 00000000 fe:00 2 /shared
nonsense
`
	if got, want := pagesIn(maps), []page{{0x600000, true}, {0xa00000, false}, {0xc00000, false}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAPageCountsAsFilledFromSevenEighths(t *testing.T) {
	mapped, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapped) }()
	base := uintptr(unsafe.Pointer(unsafe.SliceData(mapped)))
	start := roundUp(base)
	advise(start, unix.MADV_NOHUGEPAGE)
	for used := 0; used < hugePage; used += os.Getpagesize() {
		if got := isFilled(start); got != (used >= hugePage*7/8) {
			t.Fatalf("with %d bytes used, filled is %v", used, got)
		}
		mapped[int(start-base)+used] = 1
	}
}
