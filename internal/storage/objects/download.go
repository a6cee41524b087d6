package objects

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"
)

func (b bucket) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	return &download{ctx: ctx, bucket: b, name: name, next: offset, end: offset + length}, nil
}

// download reads part of an object. If a response breaks off or stalls, it asks for the rest.
type download struct {
	ctx       context.Context
	bucket    bucket
	name      string
	next, end int64
	// etag is that of the first response. Later ones must be of the same object.
	etag string
	// body is nil between responses.
	body    io.ReadCloser
	request *attempt
}

func (d *download) Read(p []byte) (n int, err error) {
	if d.next >= d.end {
		return 0, io.EOF
	}
	p = p[:min(int64(len(p)), d.end-d.next)]
	if d.body != nil {
		if n, err = d.readBody(p); err == nil {
			return n, nil
		}
	}
	err = d.bucket.retry(d.ctx, "read", d.name, func(a *attempt) (err error) {
		if err = d.ask(a); err == nil {
			n, err = d.readBody(p)
		}
		return err
	})
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable {
		return 0, io.EOF
	}
	return n, err
}

func (d *download) ask(a *attempt) (err error) {
	var opts minio.GetObjectOptions
	switch {
	case d.end < ToEnd:
		err = opts.SetRange(d.next, d.end-1)
	case d.next > 0:
		err = opts.SetRange(d.next, 0)
	}
	if err == nil && d.etag != "" {
		err = opts.SetMatchETag(d.etag)
	}
	if err != nil {
		return err
	}
	body, info, _, err := d.bucket.client.GetObject(a.ctx, d.bucket.name, d.bucket.key(d.name), opts)
	if err == nil {
		d.body, d.request, d.etag, a.kept = body, a, info.ETag, true
	}
	return err
}

// readBody returns an error only if it read nothing, and the response has broken.
func (d *download) readBody(p []byte) (int, error) {
	// Only the wait for the server counts as silence. The caller may take any time between reads.
	d.request.noteProgress()
	n, err := d.body.Read(p)
	d.request.silence.Stop()
	d.next += int64(n)
	if err != nil {
		_ = d.Close()
	}
	switch {
	case errors.Is(err, io.EOF): // A response that is cut short gives io.ErrUnexpectedEOF.
		d.end = d.next
	case n == 0:
		return 0, err
	}
	return n, nil
}

func (d *download) Close() error {
	if d.body != nil {
		_ = d.body.Close() // Nothing more is wanted from it.
		d.request.end()
		d.body = nil
	}
	return nil
}
