package serve

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestOnlyAPurgeThatFollowsNoTimestampWaitsOutTheSkew(t *testing.T) {
	const (
		now       = clock.Wall(10 * time.Second)
		unchecked = `conditions{key:"a/{1}/checking"} `
		span, id  = `then_ops{delete_range{start:"a/{1}/e/1" end:"a/{1}/e/9"}}`, `then_ops{delete{key:"a/{1}/id/x"}}`
		entries   = `batch{then_ops{batch{` + unchecked + span + `}}}`
	)
	for text, want := range map[string]time.Duration{
		`id{unix_milli:9900} ` + entries:                                                 400 * time.Millisecond,
		`id{unix_milli:10500} ` + entries:                                                time.Second,
		`id{unix_milli:9500} ` + entries:                                                 0,
		`id{unix_milli:60000} ` + entries:                                                0,
		`id{unix_milli:9900} after:1 ` + entries:                                         0,
		`id{unix_milli:9900} batch{then_ops{batch{` + unchecked + id + `}}}`:             400 * time.Millisecond,
		`id{unix_milli:9900} batch{` + unchecked + `then_ops{delete{key:"a/{1}/note"}}}`: 0,
		`id{unix_milli:9900} batch{` + unchecked + `then_ops{put{key:"a/{1}/e/1"}}}`:     0,
		// An application may give its own keys such names.
		`id{unix_milli:9900} batch{` + id + `}`:                                                    0,
		`id{unix_milli:9900} batch{then_ops{batch{conditions{key:"a/{1}/balance"} ` + span + `}}}`: 0,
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
