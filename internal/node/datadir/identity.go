package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// Identity is who the directory is.
type Identity struct {
	// Directory is random, and names the directory until it has a node ID.
	Directory string `json:"directory"`
	Region    string `json:"region"`
	// Stage is how far the directory has come in its cluster's upgrades. It outlives Retire,
	// and is zero until Assign, and in a directory that has never been past version 2.
	Stage version.Stage `json:"stage,omitzero"`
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
	// Encrypted means that the directory has a key ring.
	Encrypted bool `json:"encrypted,omitempty"`
}

// savedIdentity is the content of an identity file.
type savedIdentity struct {
	Identity
	// File is the one that it was written to. It is zero in format 1.
	File fileID `json:"file,omitzero"`
}

// readIdentity sets Copied if the content is in another file than it was written to.
func (d *Dir) readIdentity() (Identity, error) {
	id, err := d.readIdentityFrom(identityFile)
	if err == nil {
		return id, nil
	}
	// Only the absence of both may pass for a new directory.
	id, spareErr := d.readIdentityFrom(spareFile)
	switch {
	case spareErr == nil && (!errors.Is(err, errOtherFormat) || d.identityNames(id.Process)):
		return id, nil
	case errors.Is(err, fs.ErrNotExist):
		return id, fmt.Errorf("it has no %s file, and no spare: %w", identityFile, spareErr)
	}
	return id, err
}

// identityNames reports whether the identity file has the given process, whatever its header
// says. That tells a damaged format number from a later version, whose start made a new process.
func (d *Dir) identityNames(process ranges.ProcessID) bool {
	content, _ := disk.ReadFile(d.fs, d.join(string(identityFile)))
	_, data, _ := bytes.Cut(content, []byte("\n"))
	var id Identity
	return json.Unmarshal(data, &id) == nil && id.Process == process
}

func (d *Dir) readIdentityFrom(name File) (Identity, error) {
	data, err := d.Read(name)
	if err != nil {
		return Identity{}, err
	}
	var saved savedIdentity
	if err := json.Unmarshal(data, &saved); err != nil {
		return Identity{}, fmt.Errorf("%s: %w", name, err)
	}
	file, err := d.stat(string(name))
	saved.Copied = saved.Copied || !saved.File.allows(file)
	return saved.Identity, err
}

func (d *Dir) writeIdentity(id Identity) error {
	floor := id.Stage.Floor
	if id.Encrypted {
		floor = max(floor, version.V5)
	}
	content := func(temporary string) ([]byte, error) {
		file, statErr := d.stat(d.fs.PathBase(temporary))
		data, err := json.MarshalIndent(savedIdentity{id, file.id()}, "", "  ")
		return withHeader(max(format, uint32(floor)), append(data, '\n')), errors.Join(statErr, err)
	}
	for _, file := range []File{spareFile, identityFile} {
		if err := disk.WriteFileFrom(d.fs, d.join(string(file)), content); err != nil {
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
