package main

import (
	"fmt"
	"strings"
)

// expect runs an operator's command, and checks its exit code and a part of its output.
func (r *run) expect(code int, part string, args ...string) {
	out, got := r.lab.operate(args...)
	r.commands.check(got == code && strings.Contains(out, part), func() string {
		return fmt.Sprintf("%q exited %d, want %d with %q:\n%s", args, got, code, part, out)
	})
}

// probeCommands follows the commands' help and docs/operations.md.
func (r *run) probeCommands() {
	const g = "shop/{42}/"
	r.expect(0, "", "init")
	r.expect(3, "", "get", g+"balance")
	r.expect(0, "", "put", g+"balance", "100")
	r.expect(3, "", "txn", "--then", "add "+g+"balance -250 min 0")
	r.expect(3, "", "txn", "--if", "missing "+g+"balance", "--then", "delete "+g+"balance")
	r.expect(0, "100", "get", g+"balance")
	r.expect(0, "", "txn", "--then", "add "+g+"seq 1 as seq", "--then", "put "+g+`e/${seq:3} "coffee beans"`)
	r.expect(0, g+"e/001\tcoffee beans\n"+g+"balance\t100", "scan", g, "--reverse")
	r.expect(0, "", "put", "--escaped", g+`\x00`, "zero")
	r.expect(0, `"`+g+`\x00"`, "scan", g, "--limit", "1")
	r.expect(2, "", "delete", "--prefix", "")
	r.expect(0, "4", "delete", "--prefix", g)
	r.expect(3, "", "get", g+"seq")
	r.expect(2, "", "get")
	r.expect(0, "", "range", "split", "shop/{42}")
	r.expect(0, "shop/{42}", "range", "show", "--key", g)
	r.expect(0, "", "lease", "explain", "--key", g)
	r.expect(0, "east/", "placement", "list")
}
