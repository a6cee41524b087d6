package crypt

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/text/encoding/unicode"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

func TestAKeyIsReadHoweverItWasSaved(t *testing.T) {
	key := Key(bytes.Repeat([]byte{0xfb, 0xff, '\n', ' '}, 8))
	digits := hex.EncodeToString(key[:])
	for name, c := range map[string]struct {
		content string
		ok      bool
	}{
		"as it is":           {string(key[:]), true},
		"hexadecimal":        {digits + "\n", true},
		"capitals, wrapped":  {strings.ToUpper(digits[:60] + "\r\n" + digits[60:] + "\r\n"), true},
		"a byte order mark":  {"\ufeff" + digits, true},
		"UTF-16":             {must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(digits + "\r\n")), true},
		"base64":             {base64.StdEncoding.EncodeToString(key[:]) + "\n", true},
		"base64 for URLs":    {base64.RawURLEncoding.EncodeToString(key[:]), true},
		"empty":              {"", false},
		"bytes and a return": {string(key[:]) + "\n", false},
		"128 bits":           {digits[:32] + "\n", false},
		"128 bits, unended":  {digits[:32], false},
		"a message":          {"error: the vault is now sealed.\n", false},
		"a password":         {"correct horse battery staple\n", false},
	} {
		if got, err := parseKey([]byte(c.content)); (err == nil) != c.ok || c.ok && got != key {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
	if text := fmt.Sprintf("%v %s", Keys{key}, key); strings.Contains(text, digits[:8]) || strings.Contains(text, "251") {
		t.Errorf("a key prints as %s", text)
	}
}

func TestAKeyCommandSaysWhyItFailed(t *testing.T) {
	key := NewKey()
	if got, err := ReadKeys(t.Context(), []Source{{Command: "echo " + hex.EncodeToString(key[:])}}); err != nil || got[0] != key {
		t.Errorf("got %v, %v", got, err)
	}
	_, err := ReadKeys(t.Context(), []Source{{Command: "echo access denied >&2; exit 3 # token"}})
	if err == nil || !strings.Contains(err.Error(), "access denied") || strings.Contains(err.Error(), "token") {
		t.Errorf("got %v", err)
	}
}

func TestACommandMustPrintTheSameKeyTwice(t *testing.T) {
	for command, ok := range map[string]bool{"echo " + strings.Repeat("ab", keyBytes): true, "head -c 32 /dev/urandom": false} {
		s := Source{Command: command}
		if err := s.Confirm(t.Context(), must(ReadKeys(t.Context(), []Source{s}))[0]); (err == nil) != ok {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestARingThatIsOlderThanTheFilesIsNoticed(t *testing.T) {
	mem, before, after := vfs.NewMem(), NewKey(), NewKey()
	c := open(t, mem, before)
	old := must(disk.ReadFile(mem, "d/keys"))
	check(t, errors.Join(c.Rotate(after), disk.WriteFile(c, table, []byte("new")), disk.WriteFile(mem, "d/keys", old)))
	check(t, open(t, mem, after).CheckRing())
	check(t, open(t, mem, before, after).CheckRing())
	if wrong, ok := errors.AsType[*WrongKeyError](open(t, mem, before).CheckRing()); !ok || wrong.Needed != after.ID() {
		t.Errorf("with one old copy and its key: %v", wrong)
	}
	check(t, disk.WriteFile(mem, "d/keys.spare", old))
	if err := open(t, mem, after, before).CheckRing(); !errors.Is(err, errNotInRing) {
		t.Errorf("with two old copies: %v", err)
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add([]byte(strings.Repeat("ab", keyBytes)))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := parseKey(content); err == nil && len(content) < keyBytes {
			t.Errorf("%q is too short for a key", content)
		}
	})
}

func TestAWrongKeyIsNotDamageAndDamageIsNotAWrongKey(t *testing.T) {
	mem, key := vfs.NewMem(), NewKey()
	open(t, mem, key)
	for _, keys := range []Keys{nil, {NewKey()}} {
		if _, err := New(mem, "d").Unlock(keys); !errors.As(err, new(*WrongKeyError)) || !strings.Contains(err.Error(), key.String()) {
			t.Errorf("with %v: %v", keys, err)
		}
	}
	sound := must(disk.ReadFile(mem, "d/keys"))
	for at := range sound {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 4
		check(t, errors.Join(disk.WriteFile(mem, "d/keys", damaged), disk.WriteFile(mem, "d/keys.spare", sound)))
		if wrapper, _ := open(t, mem, key).KeyIDs(); wrapper != (KeyID{}) {
			t.Fatalf("with damage at %d, the ring does not ask to be saved again", at)
		}
		check(t, disk.WriteFile(mem, "d/keys.spare", damaged))
		if _, err := New(mem, "d").Unlock(Keys{key}); !errors.Is(err, ErrRingLost) {
			t.Fatalf("with damage at %d: %v", at, err)
		}
	}
}

func TestARotationThatIsCutShortLeavesAKeyThatOpensEverything(t *testing.T) {
	before, after := NewKey(), NewKey()
	for steps, rotated := 0, false; !rotated; steps++ {
		mem, left := vfs.NewCrashableMem(), -1
		c := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left == 0 {
				return errorfs.ErrInjected
			}
			left--
			return nil
		})), before)
		check(t, disk.WriteFile(c, "d/old", []byte("old")))
		left = steps
		rotated = c.Rotate(after) == nil
		left = -1
		check(t, disk.WriteFile(c, "d/new", []byte("new")))
		key, useless := before, NewKey()
		if rotated {
			key, useless = after, before
		}
		crashed := mem.CrashClone(vfs.CrashCloneCfg{})
		if _, err := New(crashed, "d").Unlock(Keys{useless}); err == nil {
			t.Errorf("after %d steps, the wrong key opens the ring", steps)
		}
		// Between the two copies' last steps, only the new key may do, although the rotation has not been reported.
		reopened := open(t, crashed, key, after)
		expectContent(t, reopened, "d/old", []byte("old"))
		expectContent(t, reopened, "d/new", []byte("new"))
	}
}
