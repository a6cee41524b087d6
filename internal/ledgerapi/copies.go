package ledgerapi

import (
	"context"
	"crypto/sha256"
	"sync"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// copies lets a copy of a transfer join the one that is running, with which it would otherwise compete for the same locks.
// The zero value is ready, and is safe for concurrent use.
type copies struct {
	mu      sync.Mutex
	running map[[sha256.Size]byte]*original
}

// original is a call that copies wait for.
type original struct {
	done chan struct{}
	// answer is nil if it has failed. Nothing changes it once done is closed.
	answer *api.LedgerTransferResponse
}

// join returns the receipts of call, or else those of an equal request that is running, as a repeat. Only receipts are shared,
// since an error may be from before the copy was sent, or be that of a caller who has left. The copy then runs by itself.
func (c *copies) join(ctx context.Context, req interface{ MarshalVT() ([]byte, error) }, call func() (*api.LedgerTransferResponse, error)) (*api.LedgerTransferResponse, error) {
	encoded, err := req.MarshalVT()
	if err != nil {
		return nil, err
	}
	key, own := sha256.Sum256(encoded), &original{done: make(chan struct{})}
	for first := c.enter(key, own); first != own; first = c.enter(key, own) {
		select {
		case <-first.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if first.answer != nil {
			return repeated(first.answer), nil
		}
	}
	defer c.leave(key, own)
	answer, err := call()
	if err == nil {
		own.answer = answer
	}
	return answer, err
}

func (c *copies) enter(key [sha256.Size]byte, own *original) (first *original) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running == nil {
		c.running = map[[sha256.Size]byte]*original{}
	}
	if c.running[key] == nil {
		c.running[key] = own
	}
	return c.running[key]
}

func (c *copies) leave(key [sha256.Size]byte, own *original) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.running, key)
	close(own.done)
}

func repeated(answer *api.LedgerTransferResponse) *api.LedgerTransferResponse {
	again := proto.CloneOf(answer)
	for _, r := range again.Receipts {
		r.Repeat = true
	}
	return again
}
