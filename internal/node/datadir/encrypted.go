package datadir

import "github.com/cockroachdb/pebble/v2/vfs"

// Public lists the files that hold nothing of users', and that must be read without a key: by an
// earlier release, so that it knows to refuse the directory, or to tell the directory from a copy.
func Public() []string {
	return []string{lockName, markName, pulseName, reachName, string(identityFile), string(spareFile), string(RevokedFile)}
}

// Encrypted reports whether MarkEncrypted has been called on the directory at path. It takes no lock and changes nothing.
func Encrypted(fsys vfs.FS, path string) bool {
	id, _ := (&Dir{fs: fsys, path: path}).readIdentity() // Open reports whatever is wrong with it.
	return id.Encrypted
}

// MarkEncrypted follows the saving of a key ring, and comes before any file is encrypted. The loss of the
// ring then never passes for damage to the other files, and no release without encryption opens them.
func (d *Dir) MarkEncrypted() error {
	if d.Identity().Encrypted {
		return nil
	}
	return d.change(func(id *Identity) error {
		id.Encrypted = true
		return nil
	})
}
