//go:build faults

package faults

import (
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestCommandsWhoseSurroundingsGoAway(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	command := func(args ...string) *exec.Cmd {
		return exec.CommandContext(c.ctx, binary, append(args, "--addr", strings.Join(c.Addrs(), ","))...)
	}

	t.Run("a write that cannot be printed exits 4", func(t *testing.T) {
		reader, writer, err := os.Pipe()
		check(t, err)
		defer writer.Close()
		check(t, reader.Close())
		put := command("put", "large")
		put.Stdin, put.Stdout, put.Stderr = strings.NewReader(strings.Repeat("x", 1_000_000)), writer, writer
		if err := put.Run(); put.ProcessState.ExitCode() != 4 {
			t.Errorf("put ended with %v", err)
		}
	})

	t.Run("a backup whose terminal hangs up removes its files", func(t *testing.T) {
		// If the test runs under nohup, the command would inherit that.
		hangUps := make(chan os.Signal, 1)
		signal.Notify(hangUps, syscall.SIGHUP)
		defer signal.Stop(hangUps)
		dir := filepath.Join(c.Dir(), "backup")
		backup := command("backup", "--rate", "10KB", dir)
		check(t, backup.Start())
		for files, _ := os.ReadDir(dir); len(files) == 0; files, _ = os.ReadDir(dir) {
			c.hold(t, 50*time.Millisecond)
		}
		check(t, backup.Process.Signal(syscall.SIGHUP))
		err := backup.Wait()
		if left := must(os.ReadDir(dir))(t); backup.ProcessState.ExitCode() != 1 || len(left) > 0 {
			t.Errorf("backup ended with %v, and left %v", err, left)
		}
	})
}
