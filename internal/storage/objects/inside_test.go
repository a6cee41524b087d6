package objects

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"
)

// A pipe that nobody reads stands for a dead network mount.
func TestAWriteWaitsForASlowDiskAndNotForAHungOne(t *testing.T) {
	for _, c := range []struct {
		takes, maxWait time.Duration
		want           error
	}{
		{takes: 100 * time.Millisecond, maxWait: time.Minute},
		{takes: time.Minute, maxWait: 100 * time.Millisecond, want: ErrHung},
	} {
		disk, file, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		reading := time.AfterFunc(c.takes, func() { _, _ = io.Copy(io.Discard, disk) })
		w := fileWriter{ctx: t.Context(), dir: directory{limits: Limits{Timeout: 50 * time.Millisecond, MaxWait: c.maxWait}}, file: file}
		if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, c.want) {
			t.Errorf("with a write of %v, got %v", c.takes, err)
		}
		reading.Stop()
		if err := errors.Join(disk.Close(), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheMetadataServiceIsAskedOnlyOnRequest(t *testing.T) {
	for _, c := range []struct {
		variable, value string
		want            bool
	}{
		{"AWS_EC2_METADATA_DISABLED", "", false},
		{"AWS_EC2_METADATA_DISABLED", "true", false},
		{"AWS_EC2_METADATA_DISABLED", "False", true},
		{"AWS_ROLE_ARN", "a role with no token", false},
		{"AWS_WEB_IDENTITY_TOKEN_FILE", "token", true},
	} {
		variables := map[string]string{c.variable: c.value}
		if got := roleIsOffered(func(name string) string { return variables[name] }); got != c.want {
			t.Errorf("with %v, got %v", variables, got)
		}
	}
}

func TestAnUploadsPartsHoldTheLargestObject(t *testing.T) {
	const maxParts, maxPartBytes, maxObjectBytes = 10_000, 5 << 30, 5 << 40
	total := 0
	for before := range maxParts {
		total += partBytes(before)
	}
	if last := partBytes(maxParts - 1); total < maxObjectBytes || last > maxPartBytes {
		t.Errorf("they hold %d bytes, and the last has %d", total, last)
	}
}
