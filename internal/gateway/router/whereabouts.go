package router

import "tallybrook.example/leasekeeper/api"

// Whereabouts returns what RangeStart does, and reports whether the range's last known holder is in another region.
func (r *Router) Whereabouts(key []byte) (start []byte, abroad bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	route := r.spaces[api.Space_SPACE_USER].Find(key, false)
	if !route.Known() {
		return key, false
	}
	holder := r.destinations[route.Hint().Holder]
	return route.Start(), holder != nil && holder.region != "" && holder.region != r.cfg.Region
}
