package lifecycle

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// discard is the only way in which a copy's keys are deleted or overwritten. It calls destroy,
// at once, only if the writes of each copy live on in the range next, or are in a file.
//
// Otherwise it starts to save one, and later calls retry with the outcome. Anything may have
// changed by then, so retry must make its checks again.
func (s *Service) discard(copies []state.Remnant, next *ranges.Descriptor, retry func(error), destroy func()) {
	for _, m := range copies {
		if s.epochLacks(next, &m) && !s.saver.has(&m) {
			s.saveCopy(m, retry)
			return
		}
	}
	destroy()
}
