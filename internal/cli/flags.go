package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// require makes it an error to leave the flags out.
func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// switchedOn returns the value of a boolean flag that cmd has.
func switchedOn(cmd *cobra.Command, name string) bool {
	on, err := cmd.Flags().GetBool(name)
	if err != nil {
		panic(err)
	}
	return on
}

// addrList is a flag of addresses, with commas between them or repeated.
type addrList struct {
	list  []string
	given bool
}

func (l *addrList) String() string { return strings.Join(l.list, ",") }
func (l *addrList) Type() string   { return "HOST:PORT[,...]" }

func (l *addrList) Set(value string) error {
	if !l.given {
		l.list, l.given = nil, true
	}
	for addr := range strings.SplitSeq(value, ",") {
		addr = strings.TrimSpace(addr)
		if _, port, err := net.SplitHostPort(addr); err != nil || port == "" {
			return fmt.Errorf("%q is not HOST:PORT, such as %s", addr, defaultAddr)
		}
		l.list = append(l.list, addr)
	}
	return nil
}

const explicitAnnotation = "leasekeeper-explicit"

// explicit keeps flags from being read from the environment. A forgotten
// variable must not change which keys a command deletes.
func explicit(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		if err := flags.SetAnnotation(name, explicitAnnotation, nil); err != nil {
			panic(err)
		}
	}
}

// readEnvironment sets each flag that was not given from its variable:
// --cache-bytes from LEASEKEEPER_CACHE_BYTES.
func readEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "LEASEKEEPER_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		_, isExplicit := flag.Annotations[explicitAnnotation]
		if value := os.Getenv(name); value != "" && !flag.Changed && !isExplicit {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", name, err))
			}
		}
	})
	return errors.Join(errs...)
}
