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
	// Every format from 1 on is read. 3 has the same content as 2, and release 0.4 refuses it. It is for a cluster that can no
	// longer go back there, whose entries those nodes would take for damage, and whose freezes and closed days they would ignore.
	format, finalFormat = 2, 3
	documentHeader      = "leasekeeper backup %d %x\n"
)

// These follow the name of a file.
var errMissing, errDamaged = errors.New("is missing"), objects.ErrDamaged

// checksum covers the digit of format 3 too, which is one bit away from 2.
func checksum(version int, body []byte) [sha256.Size]byte {
	if version == finalFormat {
		body = append([]byte("3"), body...)
	}
	return sha256.Sum256(body)
}

func putDocument[T any](ctx context.Context, store objects.Store, name string, value T) error {
	return putDocumentOf(ctx, store, name, value, false)
}

// putDocumentOf is putDocument for one that tells whether its cluster's upgrade was final.
func putDocumentOf[T any](ctx context.Context, store objects.Store, name string, value T, final bool) error {
	version := format
	if final {
		version = finalFormat
	}
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return store.Put(ctx, name, append(fmt.Appendf(nil, documentHeader, version, checksum(version, body)), body...))
}

func getDocument[T any](ctx context.Context, store objects.Store, name string) (T, error) {
	value, _, err := getDocumentOf[T](ctx, store, name)
	return value, err
}

// getDocumentOf is the inverse of putDocumentOf.
func getDocumentOf[T any](ctx context.Context, store objects.Store, name string) (value T, final bool, _ error) {
	content, err := objects.Get(ctx, store, name)
	if err != nil {
		return value, false, err
	}
	version, err := decodeDocument(content, store.Path(name), &value)
	return value, version == finalFormat, err
}

// decodeDocument returns the document's format. Its errors call the document by the given name.
func decodeDocument[T any](content []byte, name string, into *T) (version int, err error) {
	if err := objects.CheckUnencrypted(content); err != nil {
		return 0, err
	}
	first, body, _ := bytes.Cut(content, []byte("\n"))
	var sum []byte
	if fields, _ := fmt.Sscanf(string(first), documentHeader, &version, &sum); fields > 0 && (version < 1 || version > finalFormat) {
		return 0, fmt.Errorf("it has format %d, and this version reads formats 1 to %d: run the version that wrote it", version, finalFormat)
	}
	if want := checksum(version, body); !bytes.Equal(sum, want[:]) {
		return 0, fmt.Errorf("%s %w", name, errDamaged)
	}
	if err := json.Unmarshal(body, into); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return version, nil
}
