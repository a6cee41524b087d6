package jsonint

import (
	"encoding/json"
	"testing"
	"time"
)

func TestAWideIntegerIsWrittenAsAStringAndReadEitherWay(t *testing.T) {
	want := Wide[time.Duration]{-(1<<53 + 1)}
	if data, err := json.Marshal(want); err != nil || string(data) != `"-9007199254740993"` {
		t.Errorf("got %s, %v", data, err)
	}
	for text, valid := range map[string]bool{
		`"-9007199254740993"`: true, `-9007199254740993`: true, `"1.5"`: false, `"x"`: false, `"9223372036854775808"`: false,
	} {
		var got Wide[time.Duration]
		if err := json.Unmarshal([]byte(text), &got); (err == nil) != valid || valid && got != want {
			t.Errorf("%s: got %d, %v", text, got.N, err)
		}
	}
}
