package recovery

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestARebuiltRangeHasTheRecordsThatAnyCopyHas(t *testing.T) {
	withoutIDs := func(c *api.RangeCopy) { c.LostRequestIds = true }
	rebuild := func(second func(*api.RangeCopy)) error {
		r := planAtNoon(t, []uint32{1, 2}, copyOn(1, 2, 5, withoutIDs), copyOn(2, 2, 5, second)).Ranges[0]
		if r.Source.GetLostRequestIds() && len(r.Patches) == 0 {
			return errors.New("the range starts from a copy that lacks some records, and takes none from the other")
		}
		return nil
	}
	if err := rebuild(nil); err != nil {
		t.Error(err)
	}
	known.Failure(t, "records-damaged-in-every-copy", rebuild(withoutIDs))
}
