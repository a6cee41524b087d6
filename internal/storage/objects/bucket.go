package objects

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	bucketScheme = "s3://"
	// namesPerPage is the most that S3 gives.
	namesPerPage = 1000
	// The pause after a failed request doubles between these.
	firstPause, longestPause = 50 * time.Millisecond, 2 * time.Second
)

// bucket is a Store of the objects under one prefix.
type bucket struct {
	client *minio.Core
	name   string
	// prefix has no slash at either end, and is empty for the whole bucket.
	prefix string
	limits Limits
	// reached is set once any request has succeeded.
	reached *atomic.Bool
}

func openBucket(location string, limits Limits) (Store, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(location, bucketScheme), "/")
	prefix = strings.TrimSuffix(prefix, "/")
	// The location is left out of the message, since it may hold a password.
	if s3utils.CheckValidBucketName(name) != nil || strings.Contains(name, ":") || prefix == "." || prefix != "" && !fs.ValidPath(prefix) {
		return nil, errors.New("a bucket's URL must be s3://BUCKET/PATH, with no empty, . or .. part. Give any server in AWS_ENDPOINT_URL")
	}
	client, err := newClient(limits.Timeout)
	if err != nil {
		return nil, err
	}
	return bucket{client, name, prefix, limits, new(atomic.Bool)}, nil
}

func (b bucket) key(name string) string  { return path.Join(b.prefix, name) }
func (b bucket) Path(name string) string { return bucketScheme + path.Join(b.name, b.key(name)) }

func (b bucket) Folder(name string) Store {
	b.prefix = b.key(name)
	return b
}

func (b bucket) List(ctx context.Context) (entries []Entry, _ error) {
	for token, more := "", true; more; more = token != "" {
		page, next, err := b.page(ctx, "", token)
		if err != nil {
			return nil, err
		}
		entries, token = append(entries, page...), next
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, nil
}

func (b bucket) NamesAfter(ctx context.Context, name string) (names []string, more bool, _ error) {
	for token := ""; ; {
		page, next, err := b.page(ctx, name, token)
		for _, e := range page {
			if !e.Folder && e.Name > name {
				names = append(names, e.Name)
			}
		}
		if token = next; len(names) > 0 || token == "" {
			return names, token != "", err
		}
	}
}

// page returns one page of the entries after a name, and the token of the next page if there is one.
func (b bucket) page(ctx context.Context, after, token string) (entries []Entry, next string, _ error) {
	prefix := strings.TrimPrefix(b.prefix+"/", "/")
	if after != "" {
		after = prefix + after
	}
	var page minio.ListBucketV2Result
	err := b.retry(ctx, "list", "", func(a *attempt) (err error) {
		// This is the library's only call that can repeat a single page, and it takes no context.
		page, err = within(a.ctx, a.limit, func() (minio.ListBucketV2Result, error) {
			return b.client.ListObjectsV2(b.name, prefix, after, token, "/", namesPerPage)
		})
		return err
	})
	if err != nil {
		return nil, "", err
	}
	for _, object := range page.Contents {
		// Consoles show an empty folder by storing an object with its name.
		if name := strings.TrimPrefix(object.Key, prefix); name != "" {
			entries = append(entries, Entry{Name: name, Modified: object.LastModified})
		}
	}
	for _, folder := range page.CommonPrefixes {
		entries = append(entries, Entry{Name: path.Base(folder.Prefix), Folder: true})
	}
	if page.IsTruncated {
		next = page.NextContinuationToken // The library has checked that there is one.
	}
	return entries, next, nil
}

func (b bucket) Remove(ctx context.Context, name string) error {
	if strings.HasSuffix(name, "/") {
		return nil // A folder goes with its last object.
	}
	return unlessMissing(b.retry(ctx, "remove", name, func(a *attempt) error {
		return b.client.RemoveObject(a.ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	}))
}

// attempt is one request. Its context ends once it has made no progress for limit.
type attempt struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	limit   time.Duration
	silence *time.Timer
	// kept means that the request's body is still being read, and that its reader will call end.
	kept bool
}

// attemptKey finds an attempt in its context.
type attemptKey struct{}

func newAttempt(ctx context.Context, limit time.Duration) *attempt {
	ctx, cancel := context.WithCancelCause(ctx)
	a := &attempt{cancel: cancel, limit: limit, silence: time.AfterFunc(limit, func() { cancel(hungFor(limit)) })}
	a.ctx = context.WithValue(ctx, attemptKey{}, a)
	return a
}

func (a *attempt) noteProgress() { a.silence.Reset(a.limit) }

func (a *attempt) end() {
	a.silence.Stop()
	a.cancel(nil)
}

// retry repeats a request until it succeeds, is refused for good, or has failed for too long.
func (b bucket) retry(ctx context.Context, op, name string, request func(*attempt) error) error {
	began := time.Now()
	deadline, limit := began.Add(b.limits.MaxWait), b.limits.Timeout
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		a := newAttempt(ctx, limit)
		err := request(a)
		stopped := context.Cause(a.ctx)
		if !a.kept {
			a.end()
		}
		if err == nil {
			b.reached.Store(true)
			return nil
		}
		// A server that has never been reached is more likely misnamed than down.
		dial, _ := errors.AsType[*net.OpError](err)
		misnamed := stopped == nil && dial != nil && dial.Op == "dial" && !b.reached.Load() && time.Since(began) > b.limits.Timeout
		if err = cmp.Or(stopped, err); ctx.Err() != nil || misnamed || isFinal(err) || time.Now().After(deadline) {
			return &fs.PathError{Op: op, Path: b.Path(name), Err: explain(err)}
		}
		if errors.Is(err, ErrHung) {
			// A server that is only slow must get long enough in the end.
			limit = max(b.limits.Timeout, min(2*limit, time.Until(deadline)))
		}
		select {
		case <-time.After(pause/2 + rand.N(pause)):
		case <-ctx.Done():
		}
	}
}

// isFinal reports whether a repeat of the request would fail in the same way.
func isFinal(err error) bool {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, http.ErrSchemeMismatch) || isEndedUpload(err) {
		return true
	}
	refusal := minio.ToErrorResponse(err)
	switch refusal.StatusCode {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return false
	case http.StatusNotImplemented:
		return true
	}
	passing := []string{"RequestTimeout", "BadDigest", "IncompleteBody"}
	return refusal.StatusCode >= 300 && refusal.StatusCode < 500 && !slices.Contains(passing, refusal.Code)
}

// explain adds the server's code, which is what its manual lists, to the library's message.
func explain(err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case refusal.StatusCode != 0:
		return fmt.Errorf("the server answered %d %s: %w", refusal.StatusCode, refusal.Code, err)
	}
	return err
}

// statusOf returns the HTTP status of the answer that caused err, or zero.
func statusOf(err error) int {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.StatusCode
}
