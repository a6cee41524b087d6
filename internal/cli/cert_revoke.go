package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

const maxCertFileBytes = 1 << 20

// revocation is what 'cert revoke' prints.
type revocation struct {
	Name   string          `json:"name"`
	Key    string          `json:"key"`
	Repeat bool            `json:"repeat"`
	Silent []unreachedNode `json:"silent"`
}

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revoke FILE", Short: "Shut out the certificate in a file, on every node", Args: arguments(1, 1),
		Long: `Shut out the certificate in a file, and every other that has the same key, such
as its renewals. Nodes close its connections within seconds. This cannot be
undone: to let its holder back in, create a new certificate.

You cannot revoke the certificate that you run this with, so an admin is always
left. Nor can you revoke that of a node which is running with it.

The cluster's revocations are also saved in the folder 'revoked' of --certs.
'leasekeeper restore' reads them there, since a backup lacks any that came later.`,
		Example: "  leasekeeper cert revoke certs/app/client.crt --addr n1.example.com:7001 --certs certs/admin",
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	saveIn := cmd.Flags().String("revoked", "", "save the cluster's revocations in this `DIR` (default 'revoked' in --certs)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := readInput(cmd, args[0], maxCertFileBytes)
		if err != nil {
			return err
		}
		cert, err := certs.ParseIdentity(args[0], file)
		if err != nil {
			return err
		}
		key, name := certs.KeyOf(cert), cert.Subject.CommonName
		return cluster.withSecurity(cmd.Context(), func(node api.SecurityClient) error {
			resp, err := node.Revoke(cmd.Context(), &api.RevokedKeys{Keys: []*api.RevokedKey{{Key: key[:], Name: name}}})
			if err != nil {
				return err
			}
			dir := cmp.Or(*saveIn, filepath.Join(cluster.certs, revokedDir))
			if err := saveRevocations(cmd.Context(), node, dir, &api.RevokedKey{Key: key[:], Name: name, UnixMilli: time.Now().UnixMilli()}); err != nil {
				return fmt.Errorf("the certificate of %q is revoked, but that could not be saved, so restoring an earlier backup would let it back in: %w\n"+
					"Repeat the command, with --revoked DIR if %s cannot be written", name, err, dir)
			}
			result := revocation{name, key.String(), resp.Repeat, warnOfSilent(cmd, resp.Silent, "it will find out when it next reaches another node")}
			return printWritten(cmd, result, func(w io.Writer) {
				state := "is now revoked"
				if resp.Repeat {
					state = "was revoked already"
				}
				fmt.Fprintf(w, "The certificate of %q, with key %v, %s.\n", name, key, state)
			})
		})
	}
	return cmd
}

type revokedKey struct {
	Name string    `json:"name"`
	Key  string    `json:"key"`
	Time time.Time `json:"time"`
}

func newListRevokedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list-revoked", Short: "List the certificates that a cluster has revoked", Args: arguments(0, 0),
		Example: "  leasekeeper cert list-revoked --addr n1.example.com:7001 --certs certs/admin",
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return cluster.withSecurity(cmd.Context(), func(node api.SecurityClient) error {
			resp, err := node.ListRevoked(cmd.Context(), &api.ListRevokedRequest{})
			if err != nil {
				return err
			}
			revoked := []revokedKey{}
			for _, k := range resp.Keys {
				var key auth.KeyID
				copy(key[:], k.GetKey())
				revoked = append(revoked, revokedKey{k.GetName(), key.String(), time.UnixMilli(k.GetUnixMilli()).UTC()})
			}
			slices.SortFunc(revoked, func(a, b revokedKey) int { return a.Time.Compare(b.Time) })
			return printResult(cmd, map[string][]revokedKey{"revoked": revoked}, func(w io.Writer) {
				fmt.Fprintln(w, "REVOKED\tNAME\tKEY")
				for _, k := range revoked {
					fmt.Fprintf(w, "%s\t%s\t%s\n", k.Time.Format(time.RFC3339), cell(k.Name), k.Key)
				}
			})
		})
	}
	return cmd
}
