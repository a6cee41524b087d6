package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"tallybrook.example/leasekeeper/internal/storage/objects"
)

var (
	errBackupGone     = errors.New("no longer has the backup: mount its volume again, or restart the command to begin a new one")
	errBackupReplaced = errors.New("now has another backup than the one that this command was keeping")
)

// checkIdentity fails unless the location still has this backup.
func (c *Continuous) checkIdentity(ctx context.Context) error {
	found, err := getDocument[identity](ctx, c.store, identityName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s %w", c.store.Path(""), errBackupGone)
	case err == nil && found != c.identity:
		return fmt.Errorf("%s %w", c.store.Path(""), errBackupReplaced)
	}
	return err
}

// guarded returns the same backup, whose location is not changed while it is seen to lack the backup's identity.
// Otherwise the bare mount point of a volume would take writes as well as the volume does. A mere failure
// to read the identity must not stop the log.
func (c *Continuous) guarded() *Continuous {
	return &Continuous{c.identity, guardedStore{c.store, func(ctx context.Context) error {
		if err := c.checkIdentity(ctx); errors.Is(err, errBackupGone) || errors.Is(err, errBackupReplaced) {
			return err
		}
		return nil
	}}}
}

// guardedStore makes a check before each change.
type guardedStore struct {
	objects.Store
	check func(context.Context) error
}

func (s guardedStore) Folder(name string) objects.Store {
	return guardedStore{s.Store.Folder(name), s.check}
}

func (s guardedStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.check(ctx); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

func (s guardedStore) Create(ctx context.Context, name string) (objects.Writer, error) {
	if err := s.check(ctx); err != nil {
		return nil, err
	}
	return s.Store.Create(ctx, name)
}

func (s guardedStore) Remove(ctx context.Context, name string) error {
	if err := s.check(ctx); err != nil {
		return err
	}
	return s.Store.Remove(ctx, name)
}
