package feedcheck

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

// play takes events such as "mark 5", "resume" and "KEY TIMESTAMP", which is followed by the commit
// time if it is a part of the one transaction. The store ends with a and b, written at 11 and 12.
func play(story string) (err error) {
	var j Judge
	written := func(key string, at int64) *api.KeyValue { return &api.KeyValue{Key: []byte(key), ModRevision: at} }
	for event := range strings.SplitSeq(story, ", ") {
		var word string
		var at, commit int64
		switch n, _ := fmt.Sscan(event, &word, &at, &commit); {
		case word == "resume":
			j.Resume()
		case word == "mark":
			err = errors.Join(err, j.Mark(&api.FeedMark{Time: at}))
		case n == 3:
			key, early := strings.CutPrefix(word, "early-")
			err = errors.Join(err, j.Change(&api.Change{Timestamp: at, CommitTime: commit, TransactionId: []byte("t"), BeforeStart: early, Puts: []*api.KeyValue{written(key, at)}}))
		default:
			err = errors.Join(err, j.Change(&api.Change{Timestamp: at, CommitTime: at, Puts: []*api.KeyValue{written(word, at)}}))
		}
	}
	return errors.Join(err, j.Compare([]*api.KeyValue{written("a", 11), written("b", 12)}))
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for story, want := range map[string]string{
		"mark 1, b 12, a 5, a 11, mark 20":                                            "<nil>",
		"mark 1, a 11 8, b 12 8, mark 9, resume, early-b 12 8, early-a 11 8, mark 20": "<nil>",
		"mark 9, a 11 8, b 12, mark 20":                                               "wrong side",
		"mark 1, a 11, mark 20":                                                       "missed a change",
		"mark 1, a 11, b 12, c 13, mark 20":                                           "the store does not",
		"a 11, mark 1, b 12, mark 20":                                                 "before the first mark",
		"mark 1, a 11, a 5, b 12, mark 20":                                            "and then one at 5",
		"mark 1, a 11, a 11, b 12, mark 20":                                           "and then one at 11",
		"mark 1, a 11, mark 15, b 12, mark 20":                                        "came after the mark at 15",
		"mark 1, a 11 8, mark 9, b 12 8, mark 20":                                     "first came after the mark at 9",
		"mark 1, a 11 8, b 12 9, mark 20":                                             "at 8 and at 9",
		"mark 1, a 5, resume, a 11, b 12, mark 20":                                    "did not repeat",
		"mark 1, a 11, b 12, mark 20, mark 19":                                        "followed one at 20",
	} {
		if got := fmt.Sprint(play(story)); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %q", story, got, want)
		}
	}
}
