package auth

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
)

// Any answer can carry its range's revision, which counts that range's writes.
func TestARequestThatReachesNoKeyCannotBeSentToAnotherCallersRange(t *testing.T) {
	who := &Caller{Role: Client, Rights: NewRights([]Grant{{Read, "east/"}})}
	readsAll := &Caller{Role: Client, Rights: NewRights([]Grant{{Read, ""}})}
	for text, allowed := range map[string]bool{
		``:                  false,
		`then_ops{batch{}}`: false,
		`then_ops{scan{start:"east/" end:"central/z" reverse:true}}`: false,
		`then_ops{scan{start:"east/" end:"east/" reverse:true}}`:     false,
		`then_ops{scan{start:"east/" end:"central/z"}}`:              true,
		`then_ops{scan{start:"east/b" end:"east/a" reverse:true}}`:   true,
		`then_ops{scan{start:"east/" end:"east0" reverse:true}}`:     true,
	} {
		var b api.Batch
		if err := prototext.Unmarshal([]byte(text), &b); err != nil {
			t.Fatal(err)
		}
		if _, err := who.MaySend(&b); (err == nil) != allowed {
			t.Errorf("the batch {%s} got %v", text, err)
		}
		if _, err := readsAll.MaySend(&b); err != nil {
			t.Errorf("with the right to every key, the batch {%s} got %v", text, err)
		}
	}
}
