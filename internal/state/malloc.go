package state

// Built with cgo, Pebble takes its cache and write buffers from malloc. glibc gives
// each thread an arena, and what one frees no other can use, so a cache that turns
// over comes to take three times its size. One arena prevents that. The fixed
// threshold has each write buffer mapped by itself, and returned when it is freed.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// A constructor, since Go's runtime starts threads before any init function.
__attribute__((constructor)) static void tune_malloc(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
}
#endif
*/
import "C"
