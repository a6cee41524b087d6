//go:build faults

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// as runs a command with a directory's certificate.
func (c cluster) as(certs string, args ...string) (string, error) {
	return c.runCLI(append(args, "--certs", certs)...)
}

// says checks that a command succeeds or fails, and prints the text.
func (c cluster) says(t *testing.T, succeeds bool, text, certs string, args ...string) {
	t.Helper()
	if out, err := c.as(certs, args...); (err == nil) != succeeds || !strings.Contains(out, text) {
		t.Fatalf("%v gave %v, and should print %q:\n%s", args, err, text, out)
	}
}

func (c cluster) awaitSuccess(t *testing.T, certs string, args ...string) {
	t.Helper()
	c.within(t, settleTimeout, func(context.Context) error {
		_, err := c.as(certs, args...)
		return err
	})
}

func (c cluster) newClientCerts(t *testing.T, name string, rights ...string) string {
	dir := t.TempDir()
	must(c.as(dir, append([]string{"cert", "create-client", "--ca", c.Certs, "--name", name}, rights...)...))(t)
	return dir
}

func TestARevocationOutlastsACrashAndARestore(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, lab.Options{Nodes: 5, Ranges: 3, TLS: true})
	leaked, sound := c.newClientCerts(t, "leaked\n2027 forged"), c.newClientCerts(t, "sound", "--read", "east/")
	c.says(t, true, "", leaked, "put", "east/{7}/k", "v")
	c.says(t, true, `"leaked\n2027 forged"  127.0.0.1`, c.Certs, "top")
	c.says(t, false, "replace the authority", c.Certs, "cert", "revoke", filepath.Join(leaked, "ca.crt"))
	c.says(t, true, "is now revoked", c.Certs, "cert", "revoke", filepath.Join(leaked, "client.crt"))
	checkShutOut := func(addrs ...string) {
		t.Helper()
		for _, addr := range addrs {
			c.awaitSuccess(t, sound, "get", "--addr", addr, "east/{7}/k")
			c.says(t, false, "revoked", leaked, "get", "--addr", addr, "east/{7}/k")
		}
	}
	checkShutOut(c.Addrs()...)

	c.killNodes(t, c.IDs()...)
	c.startNodes(t, c.IDs()...)
	checkShutOut(c.Addrs()...)
	c.says(t, true, "Security/Revoke", c.Certs, "audit", "--since", "24h", "--who", "admin")
	if out := must(c.as(c.Certs, "audit"))(t); strings.Contains(out, "\n2027 forged") || !strings.Contains(out, "has been revoked") {
		t.Errorf("the audit log is:\n%s", out)
	}

	backup := filepath.Join(t.TempDir(), "backup")
	c.awaitSuccess(t, c.Certs, "status", "--check")
	c.says(t, true, "", c.Certs, "backup", backup)
	inBackup := must(filepath.Glob(filepath.Join(c.Certs, "revoked", "*")))(t)
	if len(inBackup) == 0 {
		t.Fatal("the first revocation was not saved beside the admin's certificate")
	}
	later := c.newClientCerts(t, "later")
	c.says(t, true, "is now revoked", c.Certs, "cert", "revoke", filepath.Join(later, "client.crt"))
	// The restore must take the first revocation from the backup, and the later one from the admin's folder.
	for _, path := range inBackup {
		check(t, os.Remove(path))
	}
	c.loseEverything(t)
	c.says(t, true, "", c.Certs, "restore", backup, "--nodes", fmt.Sprint(len(c.Nodes)))
	checkShutOut(c.Addrs()...)
	for _, addr := range c.Addrs() {
		c.says(t, false, "revoked", later, "get", "--addr", addr, "east/{7}/k")
	}
	c.says(t, true, "leaked", c.Certs, "cert", "list-revoked")
}
