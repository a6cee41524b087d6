package quota

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestAWatchDoesNotWaitForItsStreamsLaterResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ended := newBacklog(), make(chan error, 1)
		firstWritten := b.add()
		go func() { ended <- AwaitWritten(context.WithValue(t.Context(), backlogKey{}, b)) }()
		if synctest.Wait(); len(ended) > 0 {
			t.Fatal("it did not wait for the first response")
		}
		b.add()
		firstWritten()
		if synctest.Wait(); len(ended) == 0 {
			t.Error("it waits for a response that came after it")
		}
	})
}
