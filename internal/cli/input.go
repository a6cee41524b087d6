package cli

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
)

// readInput reads the file at path, or standard input for "-", up to limit bytes.
func readInput(cmd *cobra.Command, path string, limit int64) ([]byte, error) {
	name, r := "standard input", cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, exitError{err, exitUsage}
		}
		defer file.Close()
		name, r = path, file
	} else if isTerminal(r) {
		cmd.PrintErrln("Reading standard input. End it with Ctrl-D.")
	}
	// A read from a terminal or a pipe would outlast Ctrl-C.
	var data []byte
	done := make(chan error, 1)
	go func() {
		var err error
		data, err = io.ReadAll(io.LimitReader(r, limit+1))
		done <- err
	}()
	select {
	case <-cmd.Context().Done():
		return nil, context.Cause(cmd.Context())
	case err := <-done:
		if err == nil && int64(len(data)) > limit {
			return nil, fmt.Errorf("%s is longer than the limit of %d bytes", name, limit)
		}
		return data, err
	}
}

func isTerminal[Stream any](stream Stream) bool {
	file, ok := any(stream).(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&fs.ModeCharDevice != 0
}
