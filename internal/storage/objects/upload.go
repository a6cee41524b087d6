package objects

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// writerHeader is the metadata in which an object names the upload that stored it.
const writerHeader = "X-Amz-Meta-Writer"

// abortWait keeps a command that has failed, or was interrupted, from waiting long to clean up.
const abortWait = 15 * time.Second

// partBytes returns the size of the part that follows so many. An upload may have 10,000 parts, and
// holds one in memory. They are 8 MiB for the first 8 GB, and then double until they reach S3's 5 TB.
func partBytes(before int) int { return 8 << 20 << (before / 1000) }

func (b bucket) Put(ctx context.Context, name string, data []byte) error {
	u := b.newUpload(ctx, name)
	u.unsent = data
	return u.Commit()
}

func (b bucket) Create(ctx context.Context, name string) (Writer, error) {
	return b.newUpload(ctx, name), nil
}

func (b bucket) newUpload(ctx context.Context, name string) *upload {
	return &upload{ctx: ctx, bucket: b, name: name, token: rand.Text()}
}

// upload stores an object in one request, or in parts once it has outgrown the first.
type upload struct {
	ctx    context.Context
	bucket bucket
	name   string
	// token is stored in the object's writerHeader.
	token string
	// id is the server's name for an upload in parts that is under way.
	id     string
	parts  []minio.CompletePart
	sent   int64
	unsent []byte
	// mayExist is set once a request that would store the object may have left.
	mayExist bool
}

func (u *upload) Write(p []byte) (written int, err error) {
	for written < len(p) {
		room := partBytes(len(u.parts)) - len(u.unsent)
		if room == 0 {
			if err := u.sendPart(); err != nil {
				return written, err
			}
			continue
		}
		n := min(room, len(p)-written)
		u.unsent = append(u.unsent, p[written:written+n]...)
		written += n
	}
	return written, nil
}

func (u *upload) Truncate(size int64) (int64, error) {
	u.unsent = u.unsent[:max(size-u.sent, 0)]
	return max(size, u.sent), nil
}

func (u *upload) options() minio.PutObjectOptions {
	// The signature covers each body's MD5, which the server checks, so a second hash would add nothing.
	return minio.PutObjectOptions{UserMetadata: map[string]string{writerHeader: u.token}, DisableContentSha256: true}
}

func (u *upload) sendPart() error {
	b, key := u.bucket, u.bucket.key(u.name)
	if u.id == "" {
		err := b.retry(u.ctx, "write", u.name, func(a *attempt) (err error) {
			u.id, err = b.client.NewMultipartUpload(a.ctx, b.name, key, u.options())
			return err
		})
		if err != nil {
			return err
		}
	}
	opts, tries := minio.PutObjectPartOptions{Md5Base64: contentMD5(u.unsent), DisableContentSha256: true}, 0
	return b.retry(u.ctx, "write", u.name, func(a *attempt) error {
		tries++
		part, err := b.client.PutObjectPart(a.ctx, b.name, key, u.id, len(u.parts)+1, a.body(u.unsent), int64(len(u.unsent)), opts)
		if err != nil {
			return err
		}
		u.parts = append(u.parts, minio.CompletePart{PartNumber: len(u.parts) + 1, ETag: part.ETag})
		u.sent, u.unsent = u.sent+int64(len(u.unsent)), u.unsent[:0]
		if tries > 1 {
			u.unsent = nil // The transport may still be reading the body of a request that failed.
		}
		return nil
	})
}

func (u *upload) Commit() error {
	if u.id != "" && len(u.unsent) > 0 {
		if err := u.sendPart(); err != nil {
			return err
		}
	}
	u.mayExist = true
	err := u.bucket.retry(u.ctx, "write", u.name, u.finish)
	u.unsent = nil
	// If an answer was lost, the repeat finds that the name is taken, or that the upload has ended.
	if status := statusOf(err); status == http.StatusPreconditionFailed || status == http.StatusNotFound || isEndedUpload(err) {
		switch ours, failure := u.isStored(u.ctx, u.bucket); {
		case ours:
			err = nil
		case failure == nil:
			err = &fs.PathError{Op: "write", Path: u.bucket.Path(u.name), Err: fs.ErrExist}
		}
	}
	if err == nil {
		u.id = ""
	}
	return err
}

// finish sends the request that makes the object appear, unless its name is taken.
func (u *upload) finish(a *attempt) (err error) {
	b, key := u.bucket, u.bucket.key(u.name)
	if u.id != "" {
		var opts minio.PutObjectOptions
		opts.SetMatchETagExcept("*")
		_, err = b.client.CompleteMultipartUpload(a.ctx, b.name, key, u.id, u.parts, opts)
		return err
	}
	opts := u.options()
	opts.SetMatchETagExcept("*")
	_, err = b.client.PutObject(a.ctx, b.name, key, a.body(u.unsent), int64(len(u.unsent)), contentMD5(u.unsent), "", opts)
	return err
}

// isStored reports whether the object of this name is the one that u wrote.
func (u *upload) isStored(ctx context.Context, b bucket) (ours bool, err error) {
	err = b.retry(ctx, "read", u.name, func(a *attempt) error {
		info, err := b.client.StatObject(a.ctx, b.name, b.key(u.name), minio.StatObjectOptions{})
		ours = err == nil && info.Metadata.Get(writerHeader) == u.token
		return err
	})
	return ours, err
}

func (u *upload) Abort() (err error) {
	ctx, brief := context.WithoutCancel(u.ctx), u.bucket
	brief.limits.MaxWait = min(brief.limits.MaxWait, abortWait)
	if u.id != "" {
		// The parts of an abandoned upload are in no listing, and are still charged for.
		err = brief.retry(ctx, "remove", u.name, func(a *attempt) error {
			return brief.client.AbortMultipartUpload(a.ctx, brief.name, brief.key(u.name), u.id)
		})
		if err != nil && !isEndedUpload(err) {
			return err
		}
	}
	if !u.mayExist {
		return nil
	}
	if ours, err := u.isStored(ctx, brief); !ours {
		return unlessMissing(err)
	}
	return brief.Remove(ctx, u.name)
}

func isEndedUpload(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.Code == minio.NoSuchUpload
}

func contentMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// body returns data as a request's body, whose every read counts as progress.
func (a *attempt) body(data []byte) io.Reader { return progressReader{bytes.NewReader(data), a} }

type progressReader struct {
	from    io.Reader
	request *attempt
}

func (r progressReader) Read(p []byte) (int, error) {
	r.request.noteProgress()
	return r.from.Read(p)
}
