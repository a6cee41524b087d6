package rpc

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
)

func TestOnlyAFewCostlyMessagesAreDecodedAtOnce(t *testing.T) {
	decode := func(b *api.Batch) <-chan error {
		data, err := b.MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		done := make(chan error, 1)
		go func() { done <- Decode(data, new(api.Batch)) }()
		return done
	}
	for range cap(decodingCostly) {
		decodingCostly <- struct{}{}
	}
	costly := decode(&api.Batch{Conditions: slices.Repeat([]*api.Condition{{}}, 50_000)})
	if err := <-decode(&api.Batch{Conditions: []*api.Condition{{Value: make([]byte, 1<<20)}}}); err != nil {
		t.Error(err)
	}
	select {
	case err := <-costly:
		t.Errorf("it did not wait for a slot, and got %v", err)
		costly = decode(new(api.Batch))
	case <-time.After(300 * time.Millisecond):
	}
	for range cap(decodingCostly) {
		<-decodingCostly
	}
	if err := <-costly; err != nil {
		t.Error(err)
	}
}
