package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// addJSONFlag gives cmd the --json flag that printResult obeys.
func addJSONFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("json", false, "print the result as JSON")
}

func wantsJSON(cmd *cobra.Command) bool { return switchedOn(cmd, "json") }

// printResult prints result as one line of JSON if asked to, and otherwise
// calls text. What text separates with tabs is lined up in columns.
func printResult[T any](cmd *cobra.Command, result T, text func(w io.Writer)) error {
	if wantsJSON(cmd) {
		return writeJSON(cmd.OutOrStdout(), result)
	}
	w := newTable(cmd.OutOrStdout())
	text(w)
	return w.Flush()
}

// printWritten is printResult after a write. Failing to print must not exit with
// exitFailed, which tells a script that the write is safe to repeat.
func printWritten[T any](cmd *cobra.Command, result T, text func(w io.Writer)) error {
	outliveReader()
	if err := printResult(cmd, result, text); err != nil {
		return exitError{fmt.Errorf("the request was carried out, but its result could not be printed: %w", err), exitUnknown}
	}
	return nil
}

// outliveReader makes a write to a closed pipe an error. Until it is called, such a write
// kills the process, which suits only a listing that is piped into head.
func outliveReader() { signal.Ignore(syscall.SIGPIPE) }

func newTable(w io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
}

func writeJSON[T any](w io.Writer, value T) error {
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := io.WriteString(w, safeJSON(line.String()))
	return err
}

// list prints results as they come, since there may be millions: a line each,
// or as JSON {"name": [...]}. Without end the JSON stays unfinished, so that a
// script cannot take a listing that failed for a whole one.
type list[T fmt.Stringer] struct {
	// w buffers, and its Flush reports any error.
	w      io.Writer
	asJSON bool
	n      int
}

func newList[T fmt.Stringer](cmd *cobra.Command, w io.Writer, name string) *list[T] {
	l := &list[T]{w: w, asJSON: wantsJSON(cmd)}
	if l.asJSON {
		fmt.Fprintf(w, "{%q:[\n", name)
	}
	return l
}

func (l *list[T]) add(item T) error {
	l.n++
	if !l.asJSON {
		_, err := fmt.Fprintln(l.w, item)
		return err
	}
	if l.n > 1 {
		fmt.Fprint(l.w, ",")
	}
	return writeJSON(l.w, item)
}

func (l *list[T]) end() {
	if l.asJSON {
		fmt.Fprintln(l.w, "]}")
	}
}
