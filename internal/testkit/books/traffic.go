package books

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// Start has one caller for each of clients send random operations, with the given mean pause
// between them. stop waits for the calls in flight, each of which has the given timeout.
func (b *Books) Start(ctx context.Context, clients []*client.Client, pause, timeout time.Duration, seed uint64) (stop func()) {
	sending, cancel := context.WithCancel(ctx)
	var callers sync.WaitGroup
	for i, kv := range clients {
		random := rand.New(rand.NewPCG(seed, uint64(i)))
		callers.Go(func() {
			for sending.Err() == nil {
				op := b.Draw(random)
				b.Begin(op, b.Now())
				call, release := context.WithTimeout(ctx, timeout)
				b.Send(call, kv, op, b.Now)
				release()
				select {
				case <-sending.Done():
				case <-time.After(time.Duration(random.ExpFloat64() * float64(pause))):
				}
			}
		})
	}
	return func() {
		cancel()
		callers.Wait()
	}
}

// Now returns the time by which Start's callers record their operations.
func (b *Books) Now() time.Duration { return time.Since(b.opened) }

// Read returns each account's keys, for Judge. It waits for any transaction that is still open.
func (b *Books) Read(ctx context.Context, kv client.Requester) ([][]*api.KeyValue, error) {
	stored := make([][]*api.KeyValue, len(b.prefixes))
	for i, prefix := range b.prefixes {
		for found, err := range kv.All(ctx, client.Prefix(prefix), client.ScanOptions{}) {
			if err != nil {
				return nil, err
			}
			stored[i] = append(stored[i], found)
		}
	}
	return stored, nil
}
