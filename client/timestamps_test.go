package client_test

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestAWriteCarriesTheHighestTimestampThatItsClientHasSeen(t *testing.T) {
	c, kv := start(t)
	holder := c.nodes[1]
	for _, timestamp := range []int64{900, 300} {
		holder.set(false, func(_ *api.Request, done func(*api.Response), serve func(func(*api.Response))) {
			serve(func(resp *api.Response) {
				resp.Timestamp = timestamp
				done(resp)
			})
		})
		_, err := kv.Get(t.Context(), "k")
		wantError(t, err, client.ErrNotFound)
	}
	holder.requests()
	_, err := kv.Do(t.Context(), increment)
	wantError(t, err, nil)
	want(t, "the timestamp that the write follows", holder.requests()[0].After, 900)
}
