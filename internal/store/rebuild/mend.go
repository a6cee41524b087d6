package rebuild

import (
	"context"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/repair"
)

// ReadCopy returns the first of b's keys from a prepared copy. They are all that it has before end.
func (s *Service) ReadCopy(ctx context.Context, b Range) (kvs []*api.KeyValue, end []byte, _ error) {
	snap, err := s.pinCopy(ctx, &b, 0)
	if err != nil {
		return nil, nil, err
	}
	defer snap.Close()
	return snap.FirstKeys()
}

// ReadParts returns the records of b's transactions that a prepared copy can read.
func (s *Service) ReadParts(ctx context.Context, b Range) ([]*api.KeyValue, error) {
	snap, err := s.pinCopy(ctx, &b, 0)
	if err != nil {
		return nil, err
	}
	defer snap.Close()
	return snap.SoundParts()
}

// MendCopy makes kvs all of b's keys in a prepared copy, durably. They must come from another
// copy with the same head and revision, and so be what this one had before its damage.
func (s *Service) MendCopy(ctx context.Context, b Range, kvs []*api.KeyValue) error {
	space, span := b.Desc.Space, b.Desc.Span
	for _, kv := range kvs {
		if !span.Contains(kv.GetKey()) || kv.GetVersion() <= 0 {
			return fmt.Errorf("key %q is no part of %v", kv.GetKey(), span)
		}
	}
	mend := s.loop.Engine.MendingKeys(space, span)
	err := s.loop.OnLoop(ctx, func(done func(error)) {
		if _, err := s.copyOf(&b); err != nil {
			done(err)
			return
		}
		for _, e := range s.replicas.Overlapping(b.Desc) {
			if e.Replica.Damaged() {
				repair.NoteMended(e.Replica)
			}
		}
		s.applier.Edit(b.Desc, func(w *state.Writer) { w.Replace(space, span, kvs) })
		s.applier.AfterAll(func() { done(nil) })
	})
	if err != nil {
		return err
	}
	return mend()
}
