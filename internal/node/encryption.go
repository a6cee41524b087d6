package node

import (
	"context"
	"fmt"
	"sync"

	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/encryption"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
)

// wrapFiles does not touch the disk.
func (p *process) wrapFiles() {
	p.encrypting = crypt.New(p.cfg.FS, p.cfg.Dir, append(datadir.Public(), ballastFile)...)
	if len(p.cfg.Keys) > 0 {
		p.cfg.FS = p.encrypting
	}
	p.encryption = encryption.New(encryption.Config{
		Sources: p.cfg.Keys, Files: p.encrypting, Kept: p.cfg.FS.PathJoin(p.cfg.Dir, datadir.KeptName), Logger: p.log,
	})
}

// unlock comes before anything writes to the data directory, so that a wrong key changes nothing.
func (p *process) unlock(ctx context.Context) (crypt.Keys, error) {
	keys, err := crypt.ReadKeys(ctx, p.cfg.Keys)
	if err != nil {
		return nil, err
	}
	if err := p.readRing(keys); err != nil || len(keys) == 0 {
		return nil, err
	}
	if err := p.encrypting.CheckRing(); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", p.cfg.Dir, err)
	}
	if wrapper, _ := p.encrypting.KeyIDs(); wrapper == keys[0].ID() {
		return keys, nil
	}
	return keys, p.cfg.Keys[0].Confirm(ctx, keys[0])
}

func (p *process) readRing(keys crypt.Keys) error {
	found, err := p.encrypting.Unlock(keys)
	if err == nil && !found && datadir.Encrypted(p.cfg.FS, p.cfg.Dir) {
		err = crypt.ErrRingLost
	}
	if err != nil {
		return fmt.Errorf("data directory %s: %w", p.cfg.Dir, err)
	}
	return nil
}

// encrypt needs the directory's lock. It keeps rewriting files until stop is called.
func (p *process) encrypt(keys crypt.Keys) (stop func(), _ error) {
	// Another process may have had the lock since the ring was read.
	if err := p.readRing(keys); err != nil || len(keys) == 0 {
		return func() {}, err
	}
	if wrapper, _ := p.encrypting.KeyIDs(); wrapper != keys[0].ID() {
		if err := p.encrypting.Rotate(keys[0]); err != nil {
			return nil, fmt.Errorf("cannot save the key ring in %s: %w", p.cfg.Dir, err)
		}
	}
	if err := p.dir.MarkEncrypted(); err != nil {
		return nil, err
	}
	p.log.Info("encrypting the data directory", "key", keys[0].ID())
	ctx, cancel := context.WithCancel(context.Background())
	var work sync.WaitGroup
	work.Go(func() { p.encryption.Run(ctx) })
	return func() {
		cancel()
		work.Wait()
	}, nil
}
