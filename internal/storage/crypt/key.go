package crypt

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	keyBytes = 32
	// maxSourceBytes is far more than any way of writing a key takes.
	maxSourceBytes = 4 << 10
	// CommandTime allows for a key service that is slow to answer.
	CommandTime = 30 * time.Second
)

// Key is a secret of 256 bits.
type Key [keyBytes]byte

// KeyID names a key without revealing it.
type KeyID [8]byte

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// NewKey returns a random key.
func NewKey() (k Key) {
	rand.Read(k[:])
	return k
}

// ID returns the same name for the same key, on every machine.
func (k Key) ID() KeyID { return KeyID(k.derive("name", nil)) }

// String keeps the secret out of logs.
func (k Key) String() string { return k.ID().String() }

// derive returns a key that is unrelated to those of any other purpose or salt.
func (k Key) derive(purpose string, salt []byte) []byte {
	return must(hkdf.Expand(sha256.New, k[:], "leasekeeper "+purpose+"\x00"+string(salt), keyBytes))
}

func (k Key) block(purpose string, salt []byte) cipher.Block {
	return must(aes.NewCipher(k.derive(purpose, salt)))
}

// AEAD returns AES-GCM, which chooses its own nonces, under a key for this purpose and salt alone.
func (k Key) AEAD(purpose string, salt []byte) cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(k.block(purpose, salt)))
}

// must is for calls that fail only on a size, which is constant here.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Keys are an operator's keys. The first encrypts, and any of them decrypts.
type Keys []Key

// Find returns the key with the given name.
func (keys Keys) Find(id KeyID) (Key, bool) {
	if i := slices.IndexFunc(keys, func(k Key) bool { return k.ID() == id }); i >= 0 {
		return keys[i], true
	}
	return Key{}, false
}

// WrongKeyError means that something is encrypted, and that its key was not given. It says nothing of damage.
type WrongKeyError struct {
	Needed KeyID
	Given  Keys
}

func (e *WrongKeyError) Error() string {
	if len(e.Given) == 0 {
		return fmt.Sprintf("it is encrypted with key %v: give that key with --key-file or --key-command", e.Needed)
	}
	return fmt.Sprintf("it is encrypted with key %v, and was given only %v: add that key with --key-file or --key-command", e.Needed, e.Given)
}

// Source is where a key comes from: a file, or else the output of a shell command.
type Source struct{ File, Command string }

// ReadKeys asks each source afresh.
func ReadKeys(ctx context.Context, sources []Source) (keys Keys, _ error) {
	for _, s := range sources {
		read, flag := s.readFile, "--key-file "+s.File
		if s.File == "" {
			// The command is left out of the message, since it may hold a secret.
			read, flag = s.run, "--key-command"
		}
		content, err := read(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		key, err := parseKey(content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// Confirm comes before anything is entrusted to a key that s has given. A command that
// makes a key up, or prints a token in its place, would never give that key again.
func (s Source) Confirm(ctx context.Context, key Key) error {
	if s.File != "" {
		return nil
	}
	again, err := ReadKeys(ctx, []Source{s})
	if err == nil && again[0] != key {
		err = errors.New("--key-command: it prints another key each time, so nothing could be read again: save one key, and have the command print that")
	}
	return err
}

func (s Source) readFile(context.Context) ([]byte, error) {
	f, err := os.Open(s.File)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxSourceBytes))
}

func (s Source) run(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, CommandTime)
	defer cancel()
	var out, complaint shortBuffer
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", s.Command)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &out, &complaint, time.Second
	if err := cmd.Run(); err != nil {
		return nil, fmt.Errorf("%w, having said %q", errors.Join(err, ctx.Err()), bytes.TrimSpace(complaint))
	}
	return out, nil
}

// shortBuffer drops what does not fit in maxSourceBytes.
type shortBuffer []byte

func (b *shortBuffer) Write(p []byte) (int, error) {
	*b = append(*b, p[:min(len(p), maxSourceBytes-len(*b))]...)
	return len(p), nil
}

// parseKey takes 32 bytes as they are, or as text in hexadecimal or base64. The lengths tell these apart.
// Random bytes are all text once in 10^13 keys, so 32 bytes of text are a message, a password or half a key.
func parseKey(content []byte) (Key, error) {
	notText := func(b byte) bool { return (b < ' ' || b > '~') && b != '\n' && b != '\r' && b != '\t' }
	if len(content) == keyBytes && slices.ContainsFunc(content, notText) {
		return Key(content), nil
	}
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // What is not text fails below.
	text := strings.Join(strings.Fields(string(decoded)), "")
	for _, decode := range []func(string) ([]byte, error){hex.DecodeString, base64.RawStdEncoding.DecodeString, base64.RawURLEncoding.DecodeString} {
		if key, err := decode(strings.TrimSuffix(text, "=")); err == nil && len(key) == keyBytes {
			return Key(key), nil
		}
	}
	return Key{}, fmt.Errorf("its %d bytes are no key: a key is 32 random bytes, as they are or in hexadecimal or base64, such as 'openssl rand -hex 32' prints", len(content))
}
