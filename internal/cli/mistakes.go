package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseMistakes reads the whole command line again, for the mistakes that pflag lets
// pass and that would have a command succeed at something other than what was meant.
func refuseMistakes(cmd *cobra.Command, line []string) error {
	if cmd.DisableFlagParsing || cmd.HasSubCommands() && cmd.Flags().NArg() > 0 {
		return nil // The shell is completing the line, or the group will name the unknown command.
	}
	flags := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(cmd.Flags())
	given := map[string]string{}
	err := flags.ParseAll(line, func(flag *pflag.Flag, value string) error {
		if namesFlag(flags, value) && !slices.Contains(line, "--"+flag.Name+"="+value) {
			return fmt.Errorf("--%s has no value before %q: if that is its value, join the two with =", flag.Name, value)
		}
		if earlier, ok := given[flag.Name]; ok && earlier != value && !repeatable(flag) {
			return fmt.Errorf("--%s takes one value, and was given both %q and %q", flag.Name, earlier, value)
		}
		given[flag.Name] = value
		return nil
	})
	if err != nil && cmd.HasSubCommands() {
		return fmt.Errorf("%w: name a command, and put flags after its last word", err)
	}
	return err
}

func namesFlag(flags *pflag.FlagSet, word string) bool {
	word, _, _ = strings.Cut(word, "=")
	name, long := strings.CutPrefix(word, "--")
	return long && flags.Lookup(name) != nil
}

// repeatable reports whether a flag gathers its values, or is a setting. A later value
// overrides a setting, as any value overrides the environment's.
func repeatable(flag *pflag.Flag) bool {
	switch flag.Value.(type) {
	case pflag.SliceValue, *accountAmounts, *addrList:
		return true
	}
	_, isExplicit := flag.Annotations[explicitAnnotation]
	return !isExplicit
}
