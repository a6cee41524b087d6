package disk

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestAPinnedDirectoryIsUsedAfterAnotherTakesItsPath(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	fs := Pin(dir)
	if err := MakeDir(fs, dir); err != nil {
		t.Fatal(err)
	}
	lock, err := fs.Lock(filepath.Join(dir, "lock"))
	if err != nil || fs.Displaced() {
		t.Fatalf("got %v, and displaced %t", err, fs.Displaced())
	}
	defer lock.Close()
	if err := errors.Join(os.Rename(dir, dir+".old"), os.Mkdir(dir, 0o700)); err != nil || !fs.Displaced() {
		t.Fatalf("got %v, and displaced %t", err, fs.Displaced())
	}
	if runtime.GOOS != "linux" {
		return
	}
	if err := errors.Join(MakeDir(fs, filepath.Join(dir, "log")), WriteFile(fs, filepath.Join(dir, "log", "x"), nil)); err != nil {
		t.Fatal(err)
	}
	_, err = os.Stat(filepath.Join(dir+".old", "log", "x"))
	if strays, _ := os.ReadDir(dir); err != nil || len(strays) > 0 {
		t.Errorf("the pinned directory gives %v, and the new one has %v", err, strays)
	}
}
