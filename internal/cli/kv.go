package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

type keyValue struct {
	Key blob `json:"key"`
	// Value is nil when only keys were asked for.
	Value          *blob `json:"value,omitempty"`
	Version        int64 `json:"version"`
	CreateRevision int64 `json:"create_revision"`
	ModRevision    int64 `json:"mod_revision"`
}

func newKeyValue(kv *client.KeyValue) keyValue {
	return keyValue{kv.GetKey(), new(blob(kv.GetValue())), kv.GetVersion(), kv.GetCreateRevision(), kv.GetModRevision()}
}

func (kv keyValue) String() string {
	if kv.Value == nil {
		return kv.Key.String()
	}
	return kv.Key.String() + "\t" + kv.Value.String()
}

func newGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value",
		Long: `Print a key's value, byte for byte, with nothing added. On a terminal, control
characters are escaped and the line is ended. Exits 3 if there is no such key.`,
		Example: "  leasekeeper get --addr 127.0.0.1:7001 'east/{00000042}/balance'",
		Args:    arguments(1, 1),
	}
	cluster := addClusterFlags(cmd, certs.Client)
	addEscapedFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := parseKey(cmd, args[0])
		if err != nil {
			return err
		}
		return cluster.withClient(cmd.Context(), func(c *client.Client) error {
			kv, err := c.Get(cmd.Context(), string(key))
			switch out := cmd.OutOrStdout(); {
			case errors.Is(err, client.ErrNotFound):
				return exitError{fmt.Errorf("key %s not found: 'leasekeeper scan --keys-only' lists the keys", blob(key)), exitNo}
			case err != nil:
			case wantsJSON(cmd):
				err = writeJSON(out, newKeyValue(kv))
			case isTerminal(out):
				_, err = fmt.Fprintln(out, safeLines(strings.TrimSuffix(string(kv.GetValue()), "\n")))
			default:
				_, err = out.Write(kv.GetValue())
			}
			return err
		})
	}
	return cmd
}

func newPutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Write a key",
		Long: `Write a key. Without VALUE, the value is all of standard input, byte for byte.
Exits 0 once a majority has the write on disk, and 4 if it may have happened.`,
		Example: `  leasekeeper put --addr 127.0.0.1:7001 greeting hello
  leasekeeper put 'east/{00000042}/logo' < logo.png
  leasekeeper put -- 'east/{00000042}/floor' -500`,
		Args: arguments(1, 2),
	}
	cluster := addClusterFlags(cmd, certs.Client)
	addEscapedFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := parseKey(cmd, args[0])
		if err != nil {
			return err
		}
		var value []byte
		if len(args) == 2 {
			value = []byte(args[1])
		} else if value, err = readInput(cmd, "-", rpc.MaxMessage); err != nil {
			return err
		}
		return cluster.withClient(cmd.Context(), func(c *client.Client) error {
			done, err := c.Do(cmd.Context(), client.Batch{Then: []client.Op{client.Put(string(key), value)}})
			if err != nil {
				return err
			}
			return printWritten(cmd, struct {
				Key      blob  `json:"key"`
				Revision int64 `json:"revision"`
			}{key, done.Revision}, func(w io.Writer) { fmt.Fprintln(w, "OK") })
		})
	}
	return cmd
}

func newDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete {KEY | --prefix P | --from A --to B | --all}",
		Short: "Delete a key, or every key of a prefix or span",
		Long: `Delete a key, or every key of a prefix or span, and print how many there were.
A delete across ranges goes range by range, and is not atomic: if it stops
partway, it exits 4.`,
		Example: `  leasekeeper delete --addr 127.0.0.1:7001 greeting
  leasekeeper delete --prefix 'shop/{42}/drafts/'`,
		Args: arguments(0, 1),
	}
	cluster := addClusterFlags(cmd, certs.Client)
	addSpanFlags(cmd)
	cmd.Flags().Bool("all", false, "every key in the store")
	explicit(cmd.Flags(), "all")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		span, err := spanToDelete(cmd, args)
		if err != nil {
			return err
		}
		return cluster.withClient(cmd.Context(), func(c *client.Client) error {
			deleted, err := c.DeleteRange(cmd.Context(), clientSpan(span))
			if err != nil && deleted > 0 {
				return fmt.Errorf("deleted %s, and then: %w", count(deleted, "key"), err)
			} else if err != nil {
				return err
			}
			return printWritten(cmd, struct {
				Deleted int64 `json:"deleted"`
			}{deleted}, func(w io.Writer) { fmt.Fprintln(w, "deleted", count(deleted, "key")) })
		})
	}
	return cmd
}

// spanToDelete refuses empty and missing bounds.
func spanToDelete(cmd *cobra.Command, args []string) (keys.Span, error) {
	if name := emptyBound(cmd); name != "" {
		return keys.Span{}, usagef(cmd, "--%s is empty, so nothing was deleted: use --all if you mean every key", name)
	}
	flags := cmd.Flags()
	one, all := len(args) == 1, switchedOn(cmd, "all")
	prefix, from, to := flags.Changed("prefix"), flags.Changed("from"), flags.Changed("to")
	switch some := prefix || from || to; {
	case one && !some && !all:
		key, err := parseKey(cmd, args[0])
		if err == nil && len(key) == 0 {
			err = usagef(cmd, "the key is empty")
		}
		return keys.Span{Start: key, End: keys.Next(key)}, err
	case one || some == all:
		return keys.Span{}, usagef(cmd, "give exactly one of KEY, a prefix or span, and --all")
	case !prefix && from != to:
		return keys.Span{}, usagef(cmd, "give both --from and --to, or keep within a --prefix")
	}
	return parseSpan(cmd, parseKey)
}

func newScanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "Print the keys of a prefix or span, in order",
		Long: `Print keys in order, one to a line, with a tab before the value. A key or value
that is not plain text is quoted. A scan across ranges is not one snapshot.`,
		Example: `  leasekeeper scan --addr 127.0.0.1:7001 'east/{00000042}/'
  leasekeeper scan --prefix 'east/{00000042}/e/' --reverse --limit 10
  leasekeeper scan --from a --to m --keys-only`,
		Args: arguments(0, 1),
	}
	cluster := addClusterFlags(cmd, certs.Client)
	addSpanFlags(cmd)
	var opts client.ScanOptions
	cmd.Flags().BoolVar(&opts.Reverse, "reverse", false, "start with the last key")
	cmd.Flags().BoolVar(&opts.KeysOnly, "keys-only", false, "leave out the values")
	limit := cmd.Flags().Uint32("limit", 0, "the most keys to print (default all)")
	explicit(cmd.Flags(), "limit", "reverse")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 {
			if cmd.Flags().Changed("prefix") {
				return usagef(cmd, "give the prefix once, as an argument or with --prefix")
			}
			if err := cmd.Flags().Set("prefix", args[0]); err != nil {
				return err
			}
		}
		span, err := parseSpan(cmd, parseKey)
		if err != nil {
			return err
		}
		opts.MaxKeys = int(*limit)
		return cluster.withClient(cmd.Context(), func(c *client.Client) error {
			out := bufio.NewWriter(cmd.OutOrStdout())
			list := newList[keyValue](cmd, out, "kvs")
			for found, err := range c.All(cmd.Context(), clientSpan(span), opts) {
				kv := newKeyValue(found)
				if opts.KeysOnly {
					kv.Value = nil
				}
				if err == nil {
					err = list.add(kv)
				}
				if err != nil {
					_ = out.Flush()
					return err
				}
			}
			list.end()
			return out.Flush()
		})
	}
	return cmd
}
