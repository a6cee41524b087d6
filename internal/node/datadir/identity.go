package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// Identity is who the directory is.
type Identity struct {
	// Directory is random, and names the directory until it has a node ID.
	Directory string `json:"directory"`
	Region    string `json:"region"`
	// Cluster is empty until the first Assign, and outlives Retire.
	Cluster string `json:"cluster"`
	// Node is zero until Assign, and after Retire.
	Node ranges.NodeID `json:"node"`
	// Replaces is the ID that the last Retire gave up.
	Replaces ranges.NodeID    `json:"replaces"`
	Process  ranges.ProcessID `json:"process"`
	// Copied means that the files were put here by a copy, and may be old. It
	// stays set over restarts, until ProveCurrent.
	Copied bool `json:"copied"`
	Mark   mark `json:"mark"`
	// History is what peers judge the directory by.
	History health.History `json:"history,omitempty"`
	// Old is the proof, if a peer has given one, that the directory cannot be Node.
	Old string `json:"old,omitempty"`
}

func (d *Dir) readIdentity() (Identity, error) {
	var id Identity
	data, err := d.Read(identityFile)
	if err != nil {
		// Only the absence of both may pass for a new directory.
		if spare, spareErr := d.Read(spareFile); spareErr == nil {
			data, err = spare, nil
		} else if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("it has no %s file, and no spare: %w", identityFile, spareErr)
		}
	}
	if err != nil {
		return id, err
	}
	if err := json.Unmarshal(data, &id); err != nil {
		return id, fmt.Errorf("%s: %w", identityFile, err)
	}
	return id, nil
}

func (d *Dir) writeIdentity(id Identity) error {
	data, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return err
	}
	for _, file := range []File{spareFile, identityFile} {
		if err := d.Write(file, append(data, '\n')); err != nil {
			return err
		}
	}
	d.identity.Store(&id)
	return nil
}

func (d *Dir) change(edit func(*Identity) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	id := d.Identity()
	if err := edit(&id); err != nil {
		return err
	}
	return d.writeIdentity(id)
}
