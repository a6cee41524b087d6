package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

func newCertCommand() *cobra.Command {
	return group("cert", "Create, list, renew and revoke the certificates of mutual TLS",
		newCreateCACommand(),
		newCreateCertCommand(certs.Node, "serve at the given DNS names and IP addresses", "certs/n1 n1.example.com 10.0.0.1"),
		newCreateCertCommand(certs.Admin, "operate the cluster, and read and write keys", "certs/admin --name alice"),
		newCreateCertCommand(certs.Client, "read and write keys", "certs/app --name payments"),
		newCreateCertCommand(certs.Monitor, "read metrics, and nothing else", "certs/prometheus"),
		newListCertsCommand(),
		newRenewCertsCommand(),
		newRevokeCommand(),
		newListRevokedCommand(),
	)
}

// signing is the flags of a command that signs.
type signing struct {
	ca, dir string
	days    uint16
}

func addSigningFlags(cmd *cobra.Command, lifetime time.Duration) *signing {
	s := new(signing)
	cmd.Flags().StringVar(&s.ca, "ca", "", "the directory of ca.crt and ca.key, which belongs on no node")
	cmd.Flags().Uint16Var(&s.days, "days", uint16(lifetime/(24*time.Hour)), "how long the certificate lasts, within the authority's own life")
	require(cmd, "ca")
	addJSONFlag(cmd)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if s.days == 0 {
			return usagef(cmd, "--days must be at least 1")
		}
		return nil
	}
	return s
}

func addCertDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "certs", "", "the certificate directory")
	require(cmd, "certs")
}

func (s *signing) expires() time.Time { return time.Now().AddDate(0, 0, int(s.days)) }

func (s *signing) authority() (*certs.Authority, error) {
	ca, err := certs.OpenAuthority(s.ca)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w\n--ca names the directory that 'leasekeeper cert create-ca' made", err)
	}
	return ca, err
}

func newCreateCACommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create-ca --ca DIR", Short: "Create the authority that signs a cluster's certificates", Args: arguments(0, 0),
		Example: "  leasekeeper cert create-ca --ca ca",
	}
	s := addSigningFlags(cmd, certs.CALifetime)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		info, err := certs.CreateAuthority(s.ca, s.expires())
		if err != nil {
			return err
		}
		return printCerts(cmd, info)
	}
	return cmd
}

func newCreateCertCommand(role certs.Role, may, example string) *cobra.Command {
	cmd := &cobra.Command{
		Use: fmt.Sprintf("create-%v --ca DIR --certs DIR", role), Short: "Create a certificate that may " + may, Args: arguments(0, 0),
		Long:    fmt.Sprintf("Write ca.crt, %v.crt and %[1]v.key in --certs. Their holder may\n%s. No file is replaced.", role, may),
		Example: fmt.Sprintf("  leasekeeper cert create-%v --ca ca --certs %s", role, example),
	}
	if role == certs.Node {
		cmd.Use, cmd.Args = cmd.Use+" HOST...", arguments(1, math.MaxInt)
	}
	s := addSigningFlags(cmd, certs.Lifetime)
	addCertDirFlag(cmd, &s.dir)
	name := cmd.Flags().String("name", "", "who it is for, as shown in listings, refusals and the audit log")
	rights := func() ([]auth.Grant, error) { return nil, nil }
	if role == certs.Client {
		rights = addRightsFlags(cmd)
	}
	cmd.RunE = func(cmd *cobra.Command, hosts []string) error {
		grants, err := rights()
		if err != nil {
			return err
		}
		ca, err := s.authority()
		if err != nil {
			return err
		}
		info, err := ca.Issue(s.dir, certs.Identity{Role: role, Name: *name, Hosts: hosts, Grants: grants}, s.expires())
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w, or 'leasekeeper cert renew'", err)
		} else if err != nil {
			return err
		}
		return printCerts(cmd, info)
	}
	return cmd
}

func newRenewCertsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "renew --ca DIR --certs DIR [HOST...]", Short: "Renew the certificates in a directory", Args: arguments(0, math.MaxInt),
		Long: `Renew the certificates in a directory, keeping their keys and rights. Hosts, if given,
replace those of the node's. Running nodes and Go clients use the new files within seconds.`,
		Example: "  leasekeeper cert renew --ca ca --certs certs/n1",
	}
	s := addSigningFlags(cmd, certs.Lifetime)
	addCertDirFlag(cmd, &s.dir)
	cmd.RunE = func(cmd *cobra.Command, hosts []string) error {
		ca, err := s.authority()
		if err != nil {
			return err
		}
		renewed, err := ca.Renew(s.dir, hosts, s.expires())
		if len(renewed) == 0 {
			return err
		}
		return errors.Join(printCerts(cmd, renewed...), err)
	}
	return cmd
}

func newListCertsCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "list --certs DIR", Short: "List the certificates in a directory, and exit 3 if one cannot be used", Args: arguments(0, 0),
		Example: "  leasekeeper cert list --certs certs/n1",
		RunE: func(cmd *cobra.Command, _ []string) error {
			infos, err := certs.List(dir)
			if err != nil {
				return err
			}
			if err := printCerts(cmd, infos...); err != nil {
				return err
			}
			if bad := slices.IndexFunc(infos, func(c certs.Info) bool { return c.Problem != "" }); bad >= 0 {
				return exitError{fmt.Errorf("%s cannot be used: %s", infos[bad].File, infos[bad].Problem), exitNo}
			}
			return nil
		},
	}
	addCertDirFlag(cmd, &dir)
	addJSONFlag(cmd)
	return cmd
}

func printCerts(cmd *cobra.Command, infos ...certs.Info) error {
	return printResult(cmd, map[string][]certs.Info{"certificates": infos}, func(w io.Writer) {
		fmt.Fprintln(w, "FILE\tROLE\tNAME\tHOSTS\tEXPIRES\tUSABLE\tRIGHTS")
		for _, c := range infos {
			usable := "yes"
			if c.Problem != "" {
				usable = "no"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", blob(c.File), c.Role, blob(c.Name), blob(cmp.Or(strings.Join(c.Hosts, ","), "-")), c.Expires.Format(time.DateOnly), usable,
				rightsText(c.Role, c.Rights))
		}
	})
}
