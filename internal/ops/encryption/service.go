// Package encryption rotates a node's keys, and brings its files under the newest while it serves.
package encryption

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
)

const (
	// rewriteRate, in bytes a second, covers 427 GB in four hours.
	rewriteRate = 32 << 20
	// retryEvery spaces the passes over files that were being written, or could not be copied.
	retryEvery = 5 * time.Second
)

// Config is one node's.
type Config struct {
	// Sources is empty if the node is not encrypted. Files then only reads.
	Sources []crypt.Source
	Files   *crypt.FS
	// Kept is a folder whose files must stay as they are.
	Kept   string
	Logger *slog.Logger
}

// Service implements api.KeysServer.
type Service struct {
	api.UnimplementedKeysServer
	cfg      Config
	running  atomic.Bool
	rotated  chan struct{}
	obstacle atomic.Pointer[string]
}

// New returns a service that rewrites nothing until Run.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg, rotated: make(chan struct{}, 1)}
	s.obstacle.Store(new(""))
	return s
}

// Status implements api.KeysServer.
func (s *Service) Status(_ context.Context, req *api.KeysStatusRequest) (*api.NodeKeys, error) {
	resp := &api.NodeKeys{Obstacle: *s.obstacle.Load()}
	wrapper, current := s.cfg.Files.KeyIDs()
	if len(s.cfg.Sources) > 0 {
		resp.Key, resp.DataKey = wrapper.String(), current.String()
	}
	if !req.CountBytes {
		return resp, nil
	}
	files, err := s.cfg.Files.Files()
	for _, f := range files {
		switch f.Key {
		case crypt.KeyID{}:
			resp.UnencryptedBytes += f.Bytes
		case current:
			resp.CurrentBytes += f.Bytes
		default:
			resp.EarlierBytes += f.Bytes
		}
	}
	return resp, err
}

// Rotate implements api.KeysServer.
func (s *Service) Rotate(ctx context.Context, _ *api.RotateKeysRequest) (*api.NodeKeys, error) {
	if len(s.cfg.Sources) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "the node is not encrypted: restart it with --key-file or --key-command")
	}
	if !s.running.Load() {
		return nil, status.Error(codes.Unavailable, "the node is starting or stopping")
	}
	keys, err := crypt.ReadKeys(ctx, s.cfg.Sources[:1])
	if err == nil {
		err = s.cfg.Sources[0].Confirm(ctx, keys[0])
	}
	if err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "the node keeps its key, since it cannot use %v", err)
	}
	if err := s.cfg.Files.Rotate(keys[0]); err != nil {
		return nil, fmt.Errorf("cannot save the key ring, so keep the old key until a rotation succeeds: %w", err)
	}
	s.cfg.Logger.Info("rotated the keys", "key", keys[0].ID())
	select {
	case s.rotated <- struct{}{}:
	default:
	}
	return s.Status(ctx, &api.KeysStatusRequest{})
}

// Run rewrites each file that is not under the current data key, until ctx ends. It needs the directory's lock.
func (s *Service) Run(ctx context.Context) {
	s.running.Store(true)
	defer s.running.Store(false)
	pace := rate.NewLimiter(rewriteRate, 1<<20)
	for {
		var again <-chan time.Time
		if !s.pass(ctx, pace) {
			again = time.After(retryEvery)
		}
		select {
		case <-again:
		case <-s.rotated:
		case <-ctx.Done():
			return
		}
	}
}

// pass reports whether it found nothing to do. One that has rewritten every file may have missed one that was being renamed.
func (s *Service) pass(ctx context.Context, pace *rate.Limiter) (done bool) {
	files, listErr := s.cfg.Files.Files()
	files, obstacle := s.cfg.Files.RemoveCopies(files)
	obstacle = cmp.Or(listErr, obstacle)
	_, current := s.cfg.Files.KeyIDs()
	files = slices.DeleteFunc(files, func(f crypt.Stored) bool { return f.Key == current })
	// The small files include those that are appended to, which take new records unencrypted until their turn.
	slices.SortFunc(files, func(a, b crypt.Stored) int { return cmp.Compare(a.Bytes, b.Bytes) })
	done = obstacle == nil
	for _, f := range files {
		if strings.HasPrefix(f.Path, filepath.Clean(s.cfg.Kept)+string(filepath.Separator)) {
			obstacle = cmp.Or(obstacle, fmt.Errorf("%s is not rewritten, since it is for the earlier release: delete it", s.cfg.Kept))
			continue
		}
		done = false
		switch err := s.cfg.Files.Rewrite(ctx, f.Path, pace); {
		case ctx.Err() != nil:
			return false
		case err != nil && !errors.Is(err, crypt.ErrChanged) && !errors.Is(err, fs.ErrNotExist):
			obstacle = cmp.Or(obstacle, fmt.Errorf("cannot rewrite %s: %w", f.Path, err))
		}
	}
	s.report(obstacle)
	return done
}

func (s *Service) report(obstacle error) {
	text := ""
	if obstacle != nil {
		text = obstacle.Error()
	}
	if was := s.obstacle.Swap(&text); *was == "" && text != "" {
		s.cfg.Logger.Warn("not every file can be brought under the current key", "why", text)
	}
}
