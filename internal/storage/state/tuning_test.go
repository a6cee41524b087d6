package state

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestRequestIDsDoNotPileUpSublevels(t *testing.T) {
	const buckets, flushesInEach = 10, 3
	n := newNode(t)
	for flush := range buckets * flushesInEach {
		for i, group := range []string{"{a}", "{z}", "{a}", "{z}"} {
			requestID := id(now, flush)
			requestID.UnixMilli += int64(flush+i/2) << bucketBits / flushesInEach
			n.w.set(idKey(nil, api.Space_SPACE_USER, []byte(group), requestID), []byte("result"))
		}
		must(t, n.w.Commit())
		must(t, n.Flush())
	}
	if sublevels := n.db.Metrics().Levels[0].Sublevels; sublevels > flushesInEach+1 {
		t.Errorf("level 0 has %d sublevels", sublevels)
	}
}
