package cli

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// revokedDir is the folder of an admin's certificate directory in which revocations outlast their
// cluster. Each key has its own file, so commands that run at once lose none, and copying merges two folders.
const revokedDir = "revoked"

// saveRevocations saves a key that has just been revoked, and then the rest of the cluster's list, which includes other admins' revocations.
func saveRevocations(ctx context.Context, node api.SecurityClient, dir string, latest *api.RevokedKey) error {
	if err := writeRevocation(dir, latest); err != nil {
		return err
	}
	all, err := node.ListRevoked(ctx, &api.ListRevokedRequest{})
	if err != nil {
		return err
	}
	for _, k := range all.Keys {
		if err := writeRevocation(dir, k); err != nil {
			return err
		}
	}
	return nil
}

// writeRevocation leaves alone a sound file that the key has already.
func writeRevocation(dir string, k *api.RevokedKey) error {
	path := filepath.Join(dir, hex.EncodeToString(k.GetKey())+".json")
	if _, err := readRevocation(path); err == nil {
		return nil
	}
	data, err := json.Marshal(backup.Revoked{Key: k.GetKey(), Name: k.GetName(), UnixMilli: k.GetUnixMilli()})
	if err != nil {
		return err
	}
	if err := disk.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	return disk.WriteFile(vfs.Default, path, append(data, '\n'))
}

func readRevocation(path string) (k backup.Revoked, _ error) {
	data, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(data, &k) != nil || len(k.Key) != len(auth.KeyID{})) {
		err = fmt.Errorf("%q is damaged, or is not a revocation: replace it with a copy, or remove it and revoke its certificate again", path)
	}
	return k, err
}

func readRevocations(dir string) (keys []backup.Revoked, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".json" {
			k, err := readRevocation(filepath.Join(dir, entry.Name()))
			if err != nil {
				return nil, err
			}
			keys = append(keys, k)
		}
	}
	return keys, nil
}

// laterRevocations returns the revocations that a backup lacks, from the admin's own folder and the
// named ones. Only the admin's own may be missing or empty, as it is until that admin has revoked something.
func laterRevocations(cmd *cobra.Command, certsDir string, dirs []string, inBackup []backup.Revoked) (later []backup.Revoked, _ error) {
	own := filepath.Join(certsDir, revokedDir)
	if _, err := os.Lstat(own); certsDir != "" && !errors.Is(err, fs.ErrNotExist) {
		dirs = append([]string{own}, dirs...)
	}
	known := map[string]bool{}
	for _, k := range inBackup {
		known[string(k.Key)] = true
	}
	for _, dir := range dirs {
		saved, err := readRevocations(dir)
		if err == nil && len(saved) == 0 && dir != own {
			err = fmt.Errorf("%q has none: name the folder %q inside that admin's certificate directory", dir, revokedDir)
		}
		if err != nil {
			return nil, fmt.Errorf("reading the saved revocations: %w", err)
		}
		for _, k := range saved {
			if !known[string(k.Key)] {
				later, known[string(k.Key)] = append(later, k), true
			}
		}
	}
	if certsDir != "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "Revoked certificates: %d in the backup, and %d more saved by 'cert revoke'. "+
			"If another admin has revoked any since the backup, name that admin's folder with --revoked, or revoke them again.\n", len(inBackup), len(later))
	}
	return later, nil
}
