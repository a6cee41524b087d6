package retention

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/retired"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

var (
	// promptly is for what a caller waits for. It ends well within the 10 s that a command allows.
	promptly = objects.Limits{Timeout: 1500 * time.Millisecond, MaxWait: 4 * time.Second}
	// patiently is for exports.
	patiently = objects.Limits{Timeout: 30 * time.Second, MaxWait: time.Minute}

	// Neither constructor fails with these options.
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(retired.BlockBytes), zstd.WithEncoderCRC(false))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(retired.MaxBlockBytes))
		return d
	})
)

// stores keeps the connections to each place.
type stores struct {
	open func(url string, limits objects.Limits) (objects.Store, error)
	// opened has an objects.Store for each storeKey.
	opened sync.Map
}

type storeKey struct {
	url    string
	limits objects.Limits
}

func (s *stores) at(url string, limits objects.Limits) (objects.Store, error) {
	if store, known := s.opened.Load(storeKey{url, limits}); known {
		return store.(objects.Store), nil
	}
	store, err := s.open(url, limits)
	if err == nil {
		s.opened.Store(storeKey{url, limits}, store)
	}
	return store, err
}

// marked returns the store of a place, if this node sees there what the node that set it did. An empty mount point does not pass.
func (s *stores) marked(ctx context.Context, place *api.ColdPlace, limits objects.Limits) (objects.Store, error) {
	store, err := s.at(place.GetUrl(), limits)
	if err == nil {
		_, err = objects.Get(ctx, store, place.GetMarker())
	}
	return store, err
}

// read returns the content of a block.
func (s *stores) read(ctx context.Context, url string, at retired.Place) ([]byte, error) {
	store, err := s.at(url, promptly)
	if err != nil {
		return nil, err
	}
	r, err := store.Open(ctx, at.Object.String(), at.Offset, at.Length)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	sealed := make([]byte, at.Length)
	if _, err := io.ReadFull(r, sealed); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%s ends too soon: %w", store.Path(at.Object.String()), err)
	} else if err != nil {
		return nil, err
	}
	packed, err := at.Open(sealed)
	if err != nil {
		return nil, fmt.Errorf("%s, from byte %d: %w", store.Path(at.Object.String()), at.Offset, err)
	}
	return decoder().DecodeAll(packed, nil)
}

// withinShare gives a step only a share of the caller's time. The caller should hear what has failed, and not merely that its time is up.
func withinShare(ctx context.Context, share float64) (context.Context, context.CancelFunc) {
	deadline, set := ctx.Deadline()
	if !set {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Duration(share*float64(time.Until(deadline))))
}

// Read is that of ledger.Cold.
func (k *Keeper) Read(ctx context.Context, account string, p retired.Pointer) ([]byte, error) {
	ctx, cancel := withinShare(ctx, 0.75)
	defer cancel()
	if block := k.pointers.get(p.Place); block != nil {
		return block, nil
	}
	known := k.settings.Load()
	block, err := k.readAnywhere(ctx, known, account, p.Place)
	if err != nil {
		// Another node may have heard of a new place first.
		switch now, unread := k.load(ctx); {
		case unread == nil && now.revision != known.revision:
			block, err = k.readAnywhere(ctx, now, account, p.Place)
		case unread != nil && errors.Is(err, errNoPlace):
			err = fmt.Errorf("the policies that say where they are cannot be read just now: %s", unread.Error())
		}
	}
	if err == nil && p.Level > 0 {
		k.pointers.put(p.Place, block)
	}
	return block, err
}

var errNoPlace = errors.New("no policy says where they are: run 'leasekeeper ledger retention set' with their URL")

func (k *Keeper) readAnywhere(ctx context.Context, s *settings, account string, at retired.Place) ([]byte, error) {
	var failures []error
	for _, url := range s.urlsFor(account) {
		block, err := k.stores.read(ctx, url, at)
		if err == nil {
			return block, nil
		}
		failures = append(failures, err)
	}
	if len(failures) == 0 {
		return nil, errNoPlace
	}
	return nil, errors.Join(failures...)
}

// recentBlocks spares each page of a statement, and each probe of a search, the way down from the index. It keeps no
// entries, and nothing for long, so that reconciling notices an object that has gone. The zero value is ready.
type recentBlocks struct {
	mu     sync.Mutex
	since  time.Time
	blocks map[retired.Place][]byte
}

// Blocks of pointers have about 1 KB each.
const maxRecentBlocks, recentFor = 4096, 10 * time.Second

func (c *recentBlocks) get(at retired.Place) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) >= recentFor {
		return nil
	}
	return c.blocks[at]
}

func (c *recentBlocks) put(at retired.Place, block []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) >= recentFor || len(c.blocks) == maxRecentBlocks {
		c.since, c.blocks = time.Now(), map[retired.Place][]byte{}
	}
	c.blocks[at] = block
}
