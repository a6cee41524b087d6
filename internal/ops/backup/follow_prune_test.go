package backup

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// replaceBase gives the numbered base another copy of the cluster's one range.
func (s sketch) replaceBase(number int, copied *pinnedNode) {
	folder := s.store.Folder(baseName(number))
	s.check(os.RemoveAll(folder.Path("")))
	s.check(folder.Put(s.t.Context(), dataName(0), copied.exported))
	s.check((&Manifest{ID: "base", Instant: time.Unix(1, 0), Pieces: []Piece{copied.piece}}).save(s.t.Context(), folder))
}

// pruneToASecond returns the oldest base that is left, which must still have its log.
func (s sketch) pruneToASecond(f *follower) int {
	events, err := s.readCatalog(s.t.Context())
	s.check(err)
	f.opts.Keep = time.Second
	s.check(f.prune(s.t.Context(), events, time.Unix(100, 0)))
	found, err := s.survey(s.t.Context())
	s.check(err)
	s.check(found.reaches[0].damage)
	return found.reaches[0].base.Number
}

func TestPruningKeepsTheLastBaseThatHasLostKeys(t *testing.T) {
	for name, c := range map[string]struct {
		// lost has the first letters of the keys that bases 1, 3 and 4 lack.
		lost   [3]string
		oldest int
	}{
		"nothing is lost":                  {[3]string{"", "", ""}, 4},
		"keys were lost lately":            {[3]string{"", "", "xz"}, 3},
		"keys have been lost for long":     {[3]string{"", "xz", "xz"}, 1},
		"some of them are back":            {[3]string{"", "xz", "z"}, 1},
		"all are back, or released":        {[3]string{"", "xz", ""}, 4},
		"no base ever had them":            {[3]string{"xz", "xz", "xz"}, 4},
		"more were lost since":             {[3]string{"x", "x", "xz"}, 3},
		"each base has what another lacks": {[3]string{"z", "x", "xz"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			last := base{Number: 4, Anchors: []int64{7, 7}, Time: clock.Timestamp(75e6), Finished: time.Unix(85, 0)}
			s.check(putDocument(t.Context(), s.events(), fmt.Sprintf(finishedFormat, last.Number), last))
			for i, number := range []int{1, 3, 4} {
				var lost []keys.Span
				for _, letter := range []byte(c.lost[i]) {
					lost = append(lost, keys.Prefix([]byte{letter}))
				}
				s.replaceBase(number, pinValue(t, "100", lost...))
			}
			if got := s.pruneToASecond(s.follower()); got != c.oldest {
				t.Errorf("the oldest base is %d, want %d", got, c.oldest)
			}
		})
	}
}

func TestPruningReadsAtTheBackupsRate(t *testing.T) {
	s := newSketch(t)
	s.replaceBase(3, pinValue(t, strings.Repeat("x", burstBytes+200_000)))
	f, began := s.follower(), time.Now()
	f.opts.BytesPerSecond = 500_000
	if oldest := s.pruneToASecond(f); oldest != 3 || time.Since(began) < 400*time.Millisecond {
		t.Errorf("it left base %d, after %v", oldest, time.Since(began))
	}
}
