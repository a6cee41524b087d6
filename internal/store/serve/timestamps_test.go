package serve

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestOnlyAPurgeThatFollowsNoTimestampWaitsOutTheSkew(t *testing.T) {
	const now, entries = clock.Wall(10 * time.Second), `batch{then_ops{delete_range{start:"a/{1}/e/1" end:"a/{1}/e/9"}}}`
	for text, want := range map[string]time.Duration{
		`id{unix_milli:9900} ` + entries:                                                 400 * time.Millisecond,
		`id{unix_milli:10500} ` + entries:                                                time.Second,
		`id{unix_milli:9500} ` + entries:                                                 0,
		`id{unix_milli:60000} ` + entries:                                                0,
		`id{unix_milli:9900} after:1 ` + entries:                                         0,
		`id{unix_milli:9900} batch{then_ops{batch{then_ops{delete{key:"a/{1}/id/x"}}}}}`: 400 * time.Millisecond,
		`id{unix_milli:9900} batch{then_ops{delete{key:"a/{1}/note"}}}`:                  0,
		`id{unix_milli:9900} batch{then_ops{put{key:"a/{1}/e/1"}}}`:                      0,
	} {
		var req api.Request
		if err := prototext.Unmarshal([]byte(text), &req); err != nil {
			t.Fatal(err)
		}
		if got := purgeDelay(&req, now); got != want {
			t.Errorf("%s waits for %v, want %v", text, got, want)
		}
	}
}
