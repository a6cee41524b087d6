package state

// Built with cgo, Pebble takes its cache and write buffers from calloc. glibc gives
// each thread an arena, and what one frees no other can use, so a cache that turns
// over comes to take three times its size. One arena prevents that. The fixed
// threshold has each write buffer mapped by itself, and returned when it is freed.
//
// A search of either lands on a new page at nearly every step, so both ask for huge
// pages. Many systems give those only on request.

/*
#cgo linux LDFLAGS: -Wl,--wrap=calloc
#include <stdlib.h>

#ifdef __linux__
#include <stdatomic.h>
#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

enum { huge_page = 2 << 20 };

// The kernel may refuse, which costs only speed.
static void ask_for_huge_pages(uintptr_t start, uintptr_t end) {
	start &= -(uintptr_t)getpagesize();
	madvise((void *)start, end - start, MADV_HUGEPAGE);
}

// The arena starts at heap_start, and had grown to heap_end when it was last seen.
static uintptr_t heap_start;
static atomic_uintptr_t heap_end;

void *__real_calloc(size_t count, size_t size);

void *__wrap_calloc(size_t count, size_t size) {
	void *p = __real_calloc(count, size);
	if (p != NULL && count * size >= 2 * huge_page) {
		ask_for_huge_pages((uintptr_t)p, (uintptr_t)p + count * size);
	}
	uintptr_t end = heap_start == 0 ? 0 : (uintptr_t)sbrk(0);
	if (end != atomic_load(&heap_end)) {
		atomic_store(&heap_end, end);
		ask_for_huge_pages(heap_start, end);
	}
	return p;
}

#ifdef __GLIBC__
#include <malloc.h>

// A constructor, since Go's runtime starts threads before any init function.
__attribute__((constructor)) static void tune_malloc(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	// A huge page needs all of its room to be there before it is first touched.
	mallopt(M_TOP_PAD, 4 * huge_page);
	mallopt(M_TRIM_THRESHOLD, 8 * huge_page);
	heap_start = (uintptr_t)sbrk(0);
}
#endif
#endif
*/
import "C"
