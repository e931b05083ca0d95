package osdisk

// With cgo, Pebble's block cache uses malloc. glibc gives each thread an arena that keeps the most
// that the thread ever held, so 192 MiB of cache grew to 440 MiB, and further with more threads.
// The constructor runs before Go starts any thread.

/*
#include <malloc.h>

__attribute__((constructor)) static void limit_malloc_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
