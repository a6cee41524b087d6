package cli

import (
	"bufio"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

// attended reports whether a person can answer a question. A script's standard input is
// often the null device, which is a character device as a terminal is.
func attended(cmd *cobra.Command) bool {
	in, isFile := cmd.InOrStdin().(*os.File)
	if !isFile || !isTerminal(in) || !isTerminal(cmd.ErrOrStderr()) {
		return false
	}
	info, err := in.Stat()
	null, nullErr := os.Stat(os.DevNull)
	return err == nil && nullErr == nil && !os.SameFile(info, null)
}

// warnFirst shows what a command is about to cost, if anything. On a terminal it goes on
// only if told to. A script is not asked, and 'status --check' then reports the result.
func warnFirst(cmd *cobra.Command, warning string) error {
	if warning == "" {
		return nil
	}
	cmd.PrintErrln("warning:", safeLines(warning))
	if !attended(cmd) {
		return nil
	}
	cmd.PrintErr("Go on? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // No answer means no.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return errors.New("nothing was changed")
}
