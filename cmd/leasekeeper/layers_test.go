package main

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "tallybrook.example/leasekeeper/"

// layers has the folders of docs/architecture.md, from the lowest.
var layers = []string{
	"api", "base", "rules", "admission", "storage", "store", "net", "gateway", "cluster",
	"client", "ledger", "ledgerapi", "ops", "node", "testkit", "cli", "cmd", "test",
}

func layerOf(t *testing.T, path string) int {
	folder, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/"), "/")
	layer := slices.Index(layers, folder)
	if layer < 0 {
		t.Fatalf("%s is in no layer", path)
	}
	return layer
}

func list(t *testing.T, args ...string) []string {
	out, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	for _, line := range list(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...") {
		paths := strings.Fields(line)
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, module) && layerOf(t, imported) > layerOf(t, paths[0]) {
				t.Errorf("%s imports %s", paths[0], imported)
			}
		}
	}
}

// storeParts has the store's packages, from the lowest. Package store itself is above them all.
var storeParts = []string{
	"raft", "rows", "consensus", "heartbeat", "stats", "loop", "peer", "participant", "serve", "apply", "replicas",
	"changes", "cuts", "lifecycle", "repair", "checkpoint", "rebuild", "monitor", "store",
}

func TestNoPartOfTheStoreImportsAHigherOne(t *testing.T) {
	const store = module + "internal/store"
	rank := func(pkg string) int { return slices.Index(storeParts, path.Base(pkg)) }
	for _, line := range list(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, store+"/...") {
		paths := strings.Fields(line)
		if rank(paths[0]) < 0 {
			t.Errorf("%s has no place in storeParts", paths[0])
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, store) && rank(imported) > rank(paths[0]) {
				t.Errorf("%s imports %s", paths[0], imported)
			}
		}
	}
}

// Users' programs would otherwise have to download and link them.
func TestThePublicPackagesNeedNeitherPebbleNorRaft(t *testing.T) {
	for _, path := range list(t, "-deps", module+"client", module+"ledger") {
		if strings.Contains(path, "cockroachdb/") || strings.HasPrefix(path, "go.etcd.io/raft") {
			t.Errorf("they need %s", path)
		}
	}
}
