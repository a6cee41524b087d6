package objects_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tallybrook.example/leasekeeper/internal/storage/crypt"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

func TestAnyPartOfAnEncryptedObjectReadsAsItWasWritten(t *testing.T) {
	dir, old := t.TempDir(), crypt.NewKey()
	plain := must(objects.At(dir, patient))(t)
	w := must(objects.Encrypted(plain, crypt.Keys{old}).Folder("f").Create(t.Context(), "data"))(t)
	var want []byte
	for i := range 40 {
		piece := append([]byte("a customer's name"), make([]byte, i*i*97)...)
		must(rand.Read(piece[17:]))(t)
		must(w.Write(piece))(t)
		if want = append(want, piece...); i%3 == 0 {
			want = want[:must(w.Truncate(int64(len(want)-len(piece))))(t)]
		}
	}
	check(t, w.Commit())
	if bytes.Contains(must(os.ReadFile(filepath.Join(dir, "f/data")))(t), []byte("customer")) {
		t.Error("the file shows its content")
	}
	s := objects.Encrypted(plain, crypt.Keys{crypt.NewKey(), old}).Folder("f")
	for i := range 200 {
		at, length := mathrand.IntN(len(want)+10), mathrand.IntN(200_000)
		if i%4 == 0 {
			at, length = at>>16<<16, length>>16<<16
		}
		r := must(s.Open(t.Context(), "data", int64(at), int64(length)))(t)
		if got := must(io.ReadAll(r))(t); !bytes.Equal(got, want[min(at, len(want)):min(at+length, len(want))]) {
			t.Fatalf("%d bytes at %d differ", length, at)
		}
		check(t, r.Close())
	}
	if !bytes.Equal(must(objects.Get(t.Context(), s, "data"))(t), want) {
		t.Error("the whole object differs")
	}
}

func TestAnEncryptedObjectTellsAWrongKeyFromDamage(t *testing.T) {
	dir, key := t.TempDir(), crypt.NewKey()
	plain := must(objects.At(dir, patient))(t)
	s, path := objects.Encrypted(plain, crypt.Keys{key}), filepath.Join(dir, "a")
	check(t, s.Put(t.Context(), "a", []byte("content")))
	sound := must(os.ReadFile(path))(t)
	_, wrong := objects.Get(t.Context(), objects.Encrypted(plain, crypt.Keys{crypt.NewKey()}), "a")
	for _, err := range []error{wrong, objects.CheckUnencrypted(sound)} {
		if e, ok := errors.AsType[*crypt.WrongKeyError](err); !ok || e.Needed != key.ID() || errors.Is(err, objects.ErrDamaged) {
			t.Errorf("without its key: %v", err)
		}
	}
	expectDamage := func(name string, content []byte) {
		t.Helper()
		check(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
		if _, err := objects.Get(t.Context(), s, name); !errors.Is(err, objects.ErrDamaged) {
			t.Errorf("%s with %q: %v", name, content, err)
		}
	}
	for at := range sound {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1
		expectDamage("a", damaged)
		expectDamage("a", sound[:max(at, 1)])
	}
	expectDamage("another-name", sound)
	expectDamage("a", []byte("something that was put there without the key"))
}

func FuzzAnEncryptedObjectCannotBeForged(f *testing.F) {
	dir := f.TempDir()
	plain, _ := objects.At(dir, patient)
	s := objects.Encrypted(plain, crypt.Keys{{1}})
	if err := s.Put(f.Context(), "a", []byte("content")); err != nil {
		f.Fatal(err)
	}
	sound, _ := os.ReadFile(filepath.Join(dir, "a"))
	f.Add(sound)
	f.Fuzz(func(t *testing.T, stored []byte) {
		check(t, os.WriteFile(filepath.Join(dir, "a"), stored, 0o600))
		if got, _ := objects.Get(t.Context(), s, "a"); len(got) > 0 && string(got) != "content" {
			t.Errorf("read %q", got)
		}
	})
}
