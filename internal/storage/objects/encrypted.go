package objects

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"slices"

	"tallybrook.example/leasekeeper/internal/storage/crypt"
)

// An encrypted object is a run of chunks, all but the last of which are full. Each can be read by itself,
// and is sealed with AES-GCM under a key of its own, along with the object's name and the chunk's number.
//
//	magic[8] key-ID[8] salt[16] checksum:u32 nonce[12] content tag[16]
//
// The checksum tells damage to the key's ID from another key.
const (
	chunkMagic   = "LKSEALED"
	chunkPurpose = "object"
	saltAt       = len(chunkMagic) + len(crypt.KeyID{})
	checksumAt   = saltAt + 16
	sealedAt     = checksumAt + crc32.Size

	chunkBytes       = 64 << 10
	storedChunkBytes = chunkBytes + int64(sealedAt) + 12 + 16
)

// ErrDamaged means that an object is not as it was written.
var ErrDamaged = errors.New("is damaged")

// Encrypted returns a view of s that encrypts with the first key, and reads only what one of the keys
// has encrypted. Like s, it does not notice that the end of an object is missing.
func Encrypted(s Store, keys crypt.Keys) Store { return encrypted{s, keys} }

// CheckUnencrypted takes the start of an object, and returns an error that names its key if it has one.
func CheckUnencrypted(content []byte) error {
	if id, ok := chunkKey(content); ok {
		return &crypt.WrongKeyError{Needed: id}
	}
	return nil
}

type encrypted struct {
	Store
	keys crypt.Keys
}

// place leaves the folder out, so that one can be moved.
func place(name string, chunk int64) []byte { return fmt.Appendf(nil, "%d %s", chunk, path.Base(name)) }

func (e encrypted) appendChunk(to []byte, name string, chunk int64, content []byte) []byte {
	id, salt := e.keys[0].ID(), make([]byte, checksumAt-saltAt)
	rand.Read(salt)
	head := slices.Concat([]byte(chunkMagic), id[:], salt)
	to = binary.LittleEndian.AppendUint32(append(to, head...), crc32.ChecksumIEEE(head))
	return e.keys[0].AEAD(chunkPurpose, salt).Seal(to, nil, content, place(name, chunk))
}

func chunkKey(stored []byte) (_ crypt.KeyID, ok bool) {
	if len(stored) < sealedAt || !bytes.HasPrefix(stored, []byte(chunkMagic)) || binary.LittleEndian.Uint32(stored[checksumAt:]) != crc32.ChecksumIEEE(stored[:checksumAt]) {
		return crypt.KeyID{}, false
	}
	return crypt.KeyID(stored[len(chunkMagic):]), true
}

func (e encrypted) openChunk(to []byte, name string, chunk int64, stored []byte) ([]byte, error) {
	id, ok := chunkKey(stored)
	if !ok && chunk == 0 {
		return nil, fmt.Errorf("it was not encrypted, and must be read with no key, or it %w", ErrDamaged)
	}
	if ok {
		key, given := e.keys.Find(id)
		if !given {
			return nil, &crypt.WrongKeyError{Needed: id, Given: e.keys}
		}
		if content, err := key.AEAD(chunkPurpose, stored[saltAt:checksumAt]).Open(to, nil, stored[sealedAt:], place(name, chunk)); err == nil {
			return content, nil
		}
	}
	return nil, fmt.Errorf("it %w after byte %d", ErrDamaged, chunk*storedChunkBytes)
}

func (e encrypted) Folder(name string) Store { return encrypted{e.Store.Folder(name), e.keys} }

func (e encrypted) Put(ctx context.Context, name string, data []byte) error {
	var stored []byte
	for i, content := range slices.Collect(slices.Chunk(data, chunkBytes)) {
		stored = e.appendChunk(stored, name, int64(i), content)
	}
	return e.Store.Put(ctx, name, stored)
}

func (e encrypted) Create(ctx context.Context, name string) (Writer, error) {
	w, err := e.Store.Create(ctx, name)
	if err != nil {
		return nil, err
	}
	return &chunkWriter{Writer: w, store: e, name: name}, nil
}

func (e encrypted) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	first, skip := offset/chunkBytes, offset%chunkBytes
	stored, err := e.Store.Open(ctx, name, first*storedChunkBytes, min((skip+length+chunkBytes-1)/chunkBytes*storedChunkBytes, ToEnd))
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.LimitReader(&chunkReader{store: e, name: name, stored: stored, next: first, skip: int(skip)}, length), stored}, nil
}

type chunkReader struct {
	store  encrypted
	name   string
	stored io.Reader
	// next is the number of the chunk that stored has reached, and skip is how much of it is not wanted.
	next int64
	skip int
	// unread is the end of content.
	sealed, content, unread []byte
	err                     error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.err = r.fill()
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *chunkReader) fill() error {
	sealed := bytes.NewBuffer(r.sealed[:0])
	// Not ReadFull, whose error for a short chunk is also that of a broken download.
	n, err := io.CopyN(sealed, r.stored, storedChunkBytes)
	if r.sealed = sealed.Bytes(); n == 0 || err != nil && err != io.EOF { //nolint:errorlint // A failure may wrap io.EOF.
		return err
	}
	if r.content, err = r.store.openChunk(r.content[:0], r.name, r.next, r.sealed); err != nil {
		return &fs.PathError{Op: "read", Path: r.store.Path(r.name), Err: err}
	}
	r.unread, r.skip, r.next = r.content[min(r.skip, len(r.content)):], 0, r.next+1
	return nil
}

type chunkWriter struct {
	Writer
	store encrypted
	name  string
	// chunks counts those that have been written, and content is the next one's.
	chunks          int64
	content, sealed []byte
}

func (w *chunkWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), chunkBytes-len(w.content))
		if w.content, rest = append(w.content, rest[:n]...), rest[n:]; len(w.content) == chunkBytes {
			if err := w.flush(); err != nil {
				return len(p) - len(rest), err
			}
		}
	}
	return len(p), nil
}

func (w *chunkWriter) flush() error {
	w.sealed = w.store.appendChunk(w.sealed[:0], w.name, w.chunks, w.content)
	if _, err := w.Writer.Write(w.sealed); err != nil {
		return err
	}
	w.chunks, w.content = w.chunks+1, w.content[:0]
	return nil
}

// Truncate takes back only what has not been sealed, since an upload may have sent part of any chunk.
func (w *chunkWriter) Truncate(size int64) (int64, error) {
	sealed := w.chunks * chunkBytes
	w.content = w.content[:max(size-sealed, 0)]
	return max(size, sealed), nil
}

func (w *chunkWriter) Commit() error {
	if len(w.content) > 0 {
		if err := w.flush(); err != nil {
			return err
		}
	}
	return w.Writer.Commit()
}
