package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestARestoreMergesSavedRevocationsAndStopsAtAnyThatItCannotRead(t *testing.T) {
	cmd, certsDir, other := &cobra.Command{}, t.TempDir(), t.TempDir()
	cmd.SetErr(io.Discard)
	if later, err := laterRevocations(cmd, certsDir, nil, nil); err != nil || len(later) > 0 {
		t.Errorf("an admin who has revoked nothing got %v, %v", later, err)
	}
	own, keys := filepath.Join(certsDir, revokedDir), []auth.KeyID{{1}, {2}, {2}, {3}}
	for i, dir := range []string{own, own, other, other} {
		if err := writeRevocation(dir, &api.RevokedKey{Key: keys[i][:]}); err != nil {
			t.Fatal(err)
		}
	}
	later, err := laterRevocations(cmd, certsDir, []string{other}, []backup.Revoked{{Key: keys[0][:]}})
	if err != nil || len(later) != 2 || later[0].Key[0] != 2 || later[1].Key[0] != 3 {
		t.Errorf("two folders gave %v, %v", later, err)
	}
	if _, err := laterRevocations(cmd, certsDir, []string{filepath.Join(other, "mistyped")}, nil); err == nil {
		t.Error("a missing folder was passed over")
	}
	if _, err := laterRevocations(cmd, t.TempDir(), []string{certsDir}, nil); err == nil {
		t.Error("another admin's certificate directory was taken for a folder with no revocations")
	}
	if err := os.WriteFile(filepath.Join(own, "cut.json"), []byte(`{"key":"AA=="}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := laterRevocations(cmd, certsDir, nil, nil); err == nil {
		t.Error("a damaged file was passed over")
	}
}

func TestARestoreHasAnotherAdminsRevocationsOnlyIfItIsGivenThem(t *testing.T) {
	cmd, revoker, restorer, key := &cobra.Command{}, t.TempDir(), t.TempDir(), auth.KeyID{1}
	cmd.SetErr(io.Discard)
	if err := writeRevocation(filepath.Join(revoker, revokedDir), &api.RevokedKey{Key: key[:]}); err != nil {
		t.Fatal(err)
	}
	if later, err := laterRevocations(cmd, revoker, nil, nil); err != nil || len(later) != 1 {
		t.Fatalf("the admin who revoked the key got %v, %v", later, err)
	}
	if later, err := laterRevocations(cmd, restorer, []string{filepath.Join(revoker, revokedDir)}, nil); err != nil || len(later) != 1 {
		t.Fatalf("another admin who names that folder got %v, %v", later, err)
	}
	var bug error
	var said strings.Builder
	cmd.SetErr(&said)
	if later, err := laterRevocations(cmd, restorer, nil, nil); err != nil || !strings.Contains(said.String(), "--revoked") {
		t.Errorf("another admin was told %q, %v", said.String(), err)
	} else if len(later) == 0 {
		bug = errors.New("another admin's restore goes ahead without the revocation")
	}
	known.Limit(t, "restore-readmits-keys", bug)
}
