package cli

import (
	"bytes"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/textfile"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// addEscapedFlag gives cmd the --escaped flag that parseKey obeys. No argument
// can hold a zero byte, so some keys could not be named without it.
func addEscapedFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("escaped", false, `read escapes such as \x00 and \n in keys`)
	explicit(cmd.Flags(), "escaped")
}

func parseKey(cmd *cobra.Command, text string) ([]byte, error) {
	if !switchedOn(cmd, "escaped") {
		return []byte(text), nil
	}
	key, err := textfile.Unescape(text)
	if err != nil {
		return nil, usagef(cmd, `%s has a bad escape: write \\ for a backslash, \" for a quote and \xHH for any byte`, blob(text))
	}
	return []byte(key), nil
}

// parsePlace is parseKey for a command about where keys are kept. It refuses a numbered account's name, such as west/7.
// None of that account's keys starts so, and the command would report on another range, or move nothing.
func parsePlace(cmd *cobra.Command, text string) ([]byte, error) {
	if stem, ok := account.PrefixOf(text); ok && !switchedOn(cmd, "escaped") {
		return nil, usagef(cmd, "%s looks like an account's name, which is not a key: write %s for the account, "+
			"or %s for a prefix that covers its archive too. If you do mean the key, add --escaped",
			blob(text), shellWord([]byte(stem+"}")), shellWord([]byte(stem)))
	}
	return parseKey(cmd, text)
}

// addSpanFlags gives cmd the flags that parseSpan reads.
func addSpanFlags(cmd *cobra.Command) {
	cmd.Flags().String("prefix", "", "the keys that start with this")
	cmd.Flags().String("from", "", "the keys from this one on")
	cmd.Flags().String("to", "", "the keys before this one")
	explicit(cmd.Flags(), "prefix", "from", "to")
	addEscapedFlag(cmd)
}

// emptyBound names a span flag that was given with no text, if there is one. A command that
// changes keys refuses that, so that an unset shell variable cannot widen its span.
func emptyBound(cmd *cobra.Command) string {
	for _, name := range []string{"prefix", "from", "to"} {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
			return name
		}
	}
	return ""
}

// parseSpan returns the keys that satisfy all of --prefix, --from and --to, each of which it reads with parse.
func parseSpan(cmd *cobra.Command, parse func(*cobra.Command, string) ([]byte, error)) (keys.Span, error) {
	var bounds [3][]byte
	for i, name := range []string{"prefix", "from", "to"} {
		var err error
		if bounds[i], err = parse(cmd, cmd.Flag(name).Value.String()); err != nil {
			return keys.Span{}, err
		}
	}
	span, from, to := keys.Prefix(bounds[0]), bounds[1], bounds[2]
	if bytes.Compare(from, span.Start) > 0 {
		span.Start = from
	}
	if len(to) > 0 && (len(span.End) == 0 || bytes.Compare(to, span.End) < 0) {
		span.End = to
	}
	if !span.Contains(span.Start) {
		return keys.Span{}, usagef(cmd, "no key is both at or after %s and before %s: --from is the lower end, also in reverse", blob(span.Start), blob(span.End))
	}
	return span, nil
}

func clientSpan(span keys.Span) client.Span {
	return client.Span{Start: string(span.Start), End: string(span.End)}
}
