package ledger

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestAFeedHasOnlyNewEntries(t *testing.T) {
	const entry = "v2 70 5 5 -30 2 a1note"
	put := func(key, value string, version int64) []*api.KeyValue {
		return []*api.KeyValue{{Key: []byte(key), Value: []byte(value), Version: version}}
	}
	source := func(_ context.Context, _ *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		return deliver(&api.FeedResponse{Mark: &api.FeedMark{Cursor: "c"}, Changes: []*api.Change{
			{CommitTime: 9, Puts: slices.Concat(put("east/{00000042}/balance", "70 7", 7), put("east/{00000042}/e/000000000007", entry, 1))},
			{Puts: put("east/{00000042~e/000000000001", entry, 1), Deletes: [][]byte{[]byte("east/{00000042}/e/000000000001")}},
			{Puts: put("east/{00000042}/id/x/{00000001}/e/000000000001", "1 2 digest", 1)},
			{Puts: put("east/{00000042~id/x/{00000001}/e/000000000001", "1 2 3 looks like format 1", 1)},
			{Puts: put("east/{00000042}/e/000000000002", entry, 1), LostKeysChanged: true},
			{Puts: put("east/{00000042}/e/000000000003", entry, 1), BeforeStart: true},
			{Puts: put("}/e/", "another program's", 1)},
			{Puts: put("east/{00000042}/e/000000000008", "garbage", 1)},
			{Puts: put("east/{00000042}/e/000000000007", entry, 2)},
			{Puts: put("east/{00000042}/e/000000000009", entry, 1)},
		}})
	}
	var got []string
	for event, err := range FeedFrom(t.Context(), client.FollowFunc(source), "", client.FeedOptions{}) {
		if e := event.Entry; e != nil {
			got = append(got, fmt.Sprintf("%s %d %s %d %s at %d", e.Merchant.Name(), e.Seq, e.ID, e.Amount, e.Data, e.CommitTime))
		} else if event.Damage != nil {
			got = append(got, "damage")
		} else {
			got = append(got, fmt.Sprint(event.Mark.GetCursor(), " ", err))
			break
		}
	}
	if want := []string{"east/42 7 a1 -30 note at 9", "damage", "damage", "damage", "c <nil>"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
