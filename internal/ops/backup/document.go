package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// A document is JSON, after a line that has the backup's format and the JSON's SHA-256.
const (
	// Every format from 1 on is read.
	format         = 2
	documentHeader = "leasekeeper backup %d %x\n"
)

// These follow the name of a file.
var errMissing, errDamaged = errors.New("is missing"), objects.ErrDamaged

func putDocument[T any](ctx context.Context, store objects.Store, name string, value T) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return store.Put(ctx, name, append(fmt.Appendf(nil, documentHeader, format, sha256.Sum256(body)), body...))
}

func getDocument[T any](ctx context.Context, store objects.Store, name string) (value T, err error) {
	content, err := objects.Get(ctx, store, name)
	if err == nil {
		_, err = decodeDocument(content, store.Path(name), &value)
	}
	return value, err
}

// decodeDocument returns the document's format. Its errors call the document by the given name.
func decodeDocument[T any](content []byte, name string, into *T) (version int, err error) {
	if err := objects.CheckUnencrypted(content); err != nil {
		return 0, err
	}
	first, body, _ := bytes.Cut(content, []byte("\n"))
	var sum []byte
	if fields, _ := fmt.Sscanf(string(first), documentHeader, &version, &sum); fields > 0 && (version < 1 || version > format) {
		return 0, fmt.Errorf("it has format %d, and this version reads formats 1 to %d: run the version that wrote it", version, format)
	}
	if want := sha256.Sum256(body); !bytes.Equal(sum, want[:]) {
		return 0, fmt.Errorf("%s %w", name, errDamaged)
	}
	if err := json.Unmarshal(body, into); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return version, nil
}
