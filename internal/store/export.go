package store

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/state"
)

// Export pins the users' keys from start to the end of their range, with every write
// acknowledged so far. It returns ErrNotHolder unless a read could be served here.
// The view stays good when the lease or the replica has gone. The caller closes it.
func (s *Store) Export(start []byte) (*state.Export, error) {
	e, ok := s.index.published.Load().find(api.Space_SPACE_USER, start, false)
	if !ok {
		return nil, ErrNotHolder
	}
	door := &e.replica.door
	before := door.grant.Load()
	if before == nil || !before.desc.Span.Contains(start) {
		return nil, ErrNotHolder
	}
	export := s.cfg.Engine.Export(before.desc, start)
	if !door.stillGrants(before, s.cfg.Clock) {
		export.Close()
		return nil, ErrNotHolder
	}
	return export, nil
}
