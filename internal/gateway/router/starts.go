package router

import "tallybrook.example/leasekeeper/api"

// RangeStarts returns the first keys of up to limit cached user ranges that start after key, and before end unless that is empty.
func (r *Router) RangeStarts(key, end string, limit int) (starts []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for route := range r.spaces[api.Space_SPACE_USER].From([]byte(key)) {
		start := string(route.Start())
		if len(starts) == limit || end != "" && start >= end {
			break
		} else if start > key {
			starts = append(starts, start)
		}
	}
	return starts
}
