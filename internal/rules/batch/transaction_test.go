package batch

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
)

func checkTransaction(t *api.Transaction) (Shape, error) {
	return Check(&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Transaction{Transaction: t}}}}})
}

func TestOnlyPartsThatCanKeepTheirVotesAreAllowed(t *testing.T) {
	const put, add, get = `{put{key:"{a}k"}}`, `{add{key:"{a}n"}}`, `{get{key:"{a}k"}}`
	const revised = `{batch{conditions{key:"{a}k" target:TARGET_MOD_REVISION number:7}}}`
	for text, complaint := range map[string]string{
		`parts{batch{then_ops` + put + ` else_ops` + get + `}} parts{batch{then_ops{get{key:"b"}}}}`:      "",
		`parts{otherwise:true batch{then_ops` + get + ` else_ops` + put + `}}`:                            "",
		`parts{commuting:true batch{then_ops` + add + ` then_ops` + put + `}}`:                            "",
		`parts{batch{then_ops` + revised + ` then_ops` + put + `}}`:                                       "",
		`parts{batch{conditions_first:true then_ops` + put + ` then_ops` + revised + `}}`:                 "",
		`parts{commuting:true batch{then_ops` + add + ` then_ops{put{key:"{a}" key_splices{offset:3}}}}}`: "",

		``:               "has 0 parts",
		`parts{}`:        "has no batch",
		`parts{batch{}}`: "names no key",
		`parts{batch{then_ops` + put + `}} parts{batch{then_ops` + add + `}}`:                                   "both in key group",
		`parts{batch{then_ops` + put + ` then_ops{get{key:"b"}}}}`:                                              "one key group",
		`parts{batch{then_ops{scan{start:"a" end:"z"}}}}`:                                                       "leaves key group",
		`parts{batch{else_ops{batch{else_ops` + put + `}}}}`:                                                    "may then only read",
		`parts{otherwise:true batch{then_ops` + put + `}}`:                                                      "may then only read",
		`parts{batch{then_ops{transaction{}}}}`:                                                                 "alone in its batch",
		`parts{batch{then_ops{step{}}}}`:                                                                        "alone in its batch",
		`parts{batch{then_ops{import{}}}}`:                                                                      "alone in its batch",
		`parts{batch{then_ops` + put + ` then_ops` + revised + `}}`:                                             "tests a revision",
		`parts{commuting:true batch{then_ops` + get + `}}`:                                                      "only adds and plain puts",
		`parts{commuting:true batch{then_ops{put{key:"k" keep_value:true}}}}`:                                   "only adds and plain puts",
		`parts{commuting:true batch{conditions{key:"{a}" end:"{a}z"}}}`:                                         "only single keys",
		`parts{commuting:true batch{then_ops` + put + ` then_ops{add{key:"{a}k"}}}}`:                            "both put a key and add",
		`parts{commuting:true batch{then_ops{add{key:"{a}1"}} then_ops{put{key:"{a}" key_splices{offset:3}}}}}`: "both put a key and add",
	} {
		var transaction api.Transaction
		if err := prototext.Unmarshal([]byte(text), &transaction); err != nil {
			t.Fatal(text, err)
		}
		shape, err := checkTransaction(&transaction)
		if complaint == "" && (err != nil || string(shape.Key) != "{a}" || !shape.Writes) || !strings.Contains(fmt.Sprint(err), complaint) {
			t.Errorf("%s: got %+v and %v, want the complaint %q", text, shape, err, complaint)
		}
	}
}

func TestTheLargestTransactionCanBePrepared(t *testing.T) {
	part := func(key, value []byte) *api.Part {
		return &api.Part{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: key, Value: value}}}}}}
	}
	transaction := &api.Transaction{Parts: []*api.Part{part([]byte("big"), make([]byte, MaxValueBytes))}}
	for i := range MaxParts - 1 {
		transaction.Parts = append(transaction.Parts, part(bytes.Repeat([]byte{byte(i)}, MaxNamesBytes/MaxParts/MaxParts), nil))
	}
	groups, err := Groups(transaction)
	if err != nil {
		t.Fatal(err)
	}
	// Release 0.3 allowed every name to be of the longest, and its steps and records must still pass.
	for i := range MaxParts - 1 {
		groups[1+i] = bytes.Repeat([]byte{byte(i)}, MaxKeyBytes)
	}
	step := &api.Step{Verb: api.Verb_VERB_PREPARE, Group: groups[0], Groups: groups, Part: transaction.Parts[0]}
	if _, err := Check(&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Step{Step: step}}}}}); err != nil {
		t.Error(err)
	}
	transaction.Parts[1] = part([]byte("large"), make([]byte, MaxValueBytes))
	if _, err := checkTransaction(transaction); !strings.Contains(fmt.Sprint(err), "bytes, and the limit") {
		t.Errorf("two of the largest values: %v", err)
	}
	transaction.Parts = append(transaction.Parts, part([]byte("last"), nil))
	if _, err := checkTransaction(transaction); !strings.Contains(fmt.Sprint(err), "has 101 parts") {
		t.Errorf("one part too many: %v", err)
	}
}

func TestTheNamesThatEveryPartMustCarryAreLimited(t *testing.T) {
	for length, allowed := range map[int]bool{MaxNamesBytes / MaxParts / MaxParts: true, MaxNamesBytes/MaxParts/MaxParts + 1: false} {
		var transaction api.Transaction
		for i := range MaxParts {
			transaction.Parts = append(transaction.Parts, &api.Part{Batch: &api.Batch{ThenOps: []*api.Op{get(fmt.Sprintf("%0*d", length, i))}}})
		}
		if _, err := checkTransaction(&transaction); (err == nil) != allowed {
			t.Errorf("names of %d bytes: %v", length, err)
		}
	}
}

func TestAPrepareGrowsItsRangeOnlyIfItsPartDoes(t *testing.T) {
	for op, grows := range map[string]bool{"get": false, "delete": false, "put": true, "add": true} {
		var b api.Batch
		text := `then_ops{step{verb:VERB_PREPARE group:"k" groups:"k" part{batch{then_ops{` + op + `{key:"k"}}}}}}`
		if err := prototext.Unmarshal([]byte(text), &b); err != nil {
			t.Fatal(err)
		}
		if shape, err := Check(&api.Request{Batch: &b}); err != nil || shape.Grows != grows {
			t.Errorf("a part with a %s has the shape %+v, %v", op, shape, err)
		}
	}
}
