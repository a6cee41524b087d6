package cli

import (
	"os"
	"testing"
)

func TestAURLIsNeverTakenForALocalPath(t *testing.T) {
	serveKeys(t, 0)
	t.Chdir(t.TempDir())
	for _, args := range []string{
		"backup S3://bucket/day", "backup s3:/bucket/day", "backup file:///backups/day", "backup git+ssh://host/day",
		"restore s3:/bucket/day", "lost restore gs://bucket/day", "restore --check gs://bucket/day",
		"start --dir nfs://host/node", "lab up --nodes 5 --ranges 1 --dir s3://bucket/lab", "verify --dir s3://bucket/run",
		"cert create-ca --ca s3://bucket/ca", "get k --certs s3://bucket/certs",
		"init s3://bucket/layout", "init --file s3://bucket/layout", "txn s3://bucket/txn", "recover show s3://bucket/history",
		"workload ledger --addr 127.0.0.1:1 --save s3://bucket/posts", "workload merge a s3://bucket/b",
	} {
		runSteps(t, step{args: args, code: exitUsage, err: "is a URL"})
	}
	if made, err := os.ReadDir("."); err != nil || len(made) > 0 {
		t.Errorf("the commands made %v, %v", made, err)
	}
	runSteps(t,
		step{args: "restore --check ./s3://bucket/day", code: exitFailed, err: "has no manifest"},
		step{args: "restore --check monday-12:30/full", code: exitFailed, err: "has no manifest"},
		step{args: "delete s3://a/key", out: "deleted 0 keys\n"},
	)
	t.Setenv("LEASEKEEPER_CERTS", "s3://bucket/certs")
	runSteps(t, step{args: "get k", code: exitUsage, err: "is a URL"})
}
