package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
)

// keptKey is one key of a copy that a node has kept.
type keptKey struct {
	Key         blob  `json:"key"`
	Value       blob  `json:"value"`
	ModRevision int64 `json:"mod_revision"`
}

func (k keptKey) String() string { return fmt.Sprintf("%v\t%v", k.Key, k.Value) }

func newConflictCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show FILE",
		Short: "Print the keys of a copy that a node keeps in conflicts/",
		Long: `Print every key and value of a file in a node's conflicts directory. A node writes
one when its copy of a range may have writes that the range has gone on without.
Compare it with 'leasekeeper scan', put right what matters, and delete the file.
A file of writes has one in JSON on each line, and is printed as it is.`,
		Example: `  leasekeeper recover show /var/lib/leasekeeper/conflicts/range-17-term-4-entry-92.history`,
		Args:    arguments(1, 1),
	}
	addJSONFlag(cmd)
	var keys []crypt.Source
	addKeyFlags(cmd, &keys, "the node's directory")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := openInDataDir(cmd.Context(), args[0], keys)
		if err != nil {
			return err
		}
		defer file.Close()
		if filepath.Ext(args[0]) == lifecycle.TailsSuffix {
			_, err := io.Copy(cmd.OutOrStdout(), file)
			return err
		}
		w := bufio.NewWriter(cmd.OutOrStdout())
		kept := newList[keptKey](cmd, w, "keys")
		_, err = state.ReadSnapshot(bufio.NewReader(file), func(kv *api.KeyValue) error {
			return kept.add(keptKey{kv.Key, kv.Value, kv.ModRevision})
		})
		if err != nil {
			_ = w.Flush() // The keys before the damage are still worth having.
			return fmt.Errorf("%s is damaged, or is not a history: %w", args[0], err)
		}
		kept.end()
		return w.Flush()
	}
	return cmd
}

// openInDataDir opens a file whose folder may be in an encrypted data directory.
func openInDataDir(ctx context.Context, path string, sources []crypt.Source) (io.ReadCloser, error) {
	keys, err := crypt.ReadKeys(ctx, sources)
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(filepath.Dir(path), "..")
	files := crypt.New(vfs.Default, dir)
	if datadir.Encrypted(vfs.Default, dir) {
		if _, err := files.Unlock(keys); err != nil {
			return nil, fmt.Errorf("data directory %s: %w", dir, err)
		}
	}
	return files.Open(path)
}
