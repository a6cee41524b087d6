package account_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

const shop = `account:"east/{00000042}" `

// operations says which are valid.
var operations = map[string]bool{
	shop + `balance{}`: true,
	shop:               false,
	`account:"east/{00000001~id/a/{00000042}" posts{posts{id:"a"}}`: false,
	`account:"/{00000042}" balance{}`:                               false,
	`account:"e}/{00000042}" balance{}`:                             false,
	`account:"east/{0000004x}" balance{}`:                           false,
	`account:"east/{00000042}/" balance{}`:                          false,

	shop + `entries{first:1 last:9 limit:5}`:             true,
	shop + `entries{first:1 last:9}`:                     false,
	shop + `entries{first:1 last:1000000000000 limit:5}`: false,

	shop + `posts{posts{id:"a" amount:-1 floor:0 unix_milli:0}}`: true,
	shop + `posts{posts{id:"a" amount:1 hold_millis:1}}`:         true,
	shop + `posts{}`:                                                          false,
	shop + `posts{posts{amount:1}}`:                                           false,
	shop + `posts{posts{id:"\x00hold.a"}}`:                                    false,
	shop + `posts{posts{id:"a" unix_milli:-1}}`:                               false,
	shop + `posts{posts{id:"a" amount:-1 hold_millis:1}}`:                     false,
	shop + `posts{posts{id:"a" amount:1 hold_millis:-1}}`:                     false,
	shop + `posts{posts{id:"a" amount:1 hold_millis:1} posts{id:"b"}}`:        false,
	shop + `whole{transfer{legs{` + shop + `} legs{account:"w/{00000001}"}}}`: true,
	shop + `whole{transfer{legs{account:"w/{00000001}"} legs{` + shop + `}}}`: false,
	shop + `whole{transfer{legs{` + shop + `} legs{account:"w"}}}`:            false,
	shop + `whole{transfer{legs{` + shop + `} terms{payer:1}}}`:               false,
	shop + `whole{transfer{}}`:                                                false,

	shop + `leg{currency:"EUR" post{` + legPost + ` floor:0}}`:          true,
	shop + `leg{currency:"EUR" post{` + legPost + `} hold:"h" count:4}`: true,
	shop + `leg{post{` + legPost + `} refusal:VERDICT_DECLINED}`:        true,
	shop + `leg{post{` + legPost + `} stopped:"closed"}`:                true,
	shop + `leg{}`: false,
	shop + `leg{post{id:"a" data:"no name"}}`:                      false,
	shop + `leg{post{` + legPost + ` unix_milli:5}}`:               false,
	shop + `leg{post{` + legPost + `} count:101}`:                  false,
	shop + `leg{post{` + legPost + `} refusal:VERDICT_CONFLICT}`:   false,
	shop + `leg{post{` + legPost + `} hold_trace:HOLD_TRACE_NONE}`: false,
}

const legPost = `id:"a" amount:-1 data:"0123456789abcdef0123456789abcdef "`

func parse(t testing.TB, text string) *api.LedgerOp {
	op := new(api.LedgerOp)
	if err := prototext.Unmarshal([]byte(text), op); err != nil {
		t.Fatal(err)
	}
	return op
}

func TestCheck(t *testing.T) {
	for text, valid := range operations {
		if err := account.Check(parse(t, text)); (err == nil) != valid {
			t.Errorf("%s: got %v", text, err)
		}
	}
}

// group is a key group in memory, which fails the test if a key of another is used.
type group struct {
	t       *testing.T
	account []byte
	stored  map[string]account.Stored
}

func (g group) use(key []byte) {
	if string(keys.Group(key)) != string(keys.Group(g.account)) {
		g.t.Fatalf("a call about %q used the key %q", g.account, key)
	}
}

func (g group) Get(key []byte) (account.Stored, error) {
	g.use(key)
	return g.stored[string(key)], nil
}

func (g group) Put(key, value []byte, writer uint64) error {
	g.use(key)
	g.stored[string(key)] = account.Stored{Exists: true, Value: value, Writer: writer}
	return nil
}

func (g group) Delete(key []byte) error {
	g.use(key)
	delete(g.stored, string(key))
	return nil
}

func (group) HasAny(_, _ []byte) (bool, error) { return false, nil }
func (group) Room(capacity int) []byte         { return make([]byte, 0, capacity) }

func FuzzAValidPostStaysInItsKeyGroup(f *testing.F) {
	for text := range operations {
		encoded, _ := parse(f, text).MarshalVT()
		f.Add(encoded, "5 1 0 9223372036854775806 0 0")
	}
	f.Fuzz(func(t *testing.T, encoded []byte, head string) {
		op := new(api.LedgerOp)
		if op.UnmarshalVT(encoded) != nil || account.Check(op) != nil || op.GetPosts() == nil {
			return
		}
		g := group{t, op.Account, map[string]account.Stored{string(op.Account) + "/balance": {Exists: true, Value: []byte(head)}}}
		posted, _, err := account.Post(g, op, account.Instant{UnixMilli: 1_800_000_000_000})
		if err != nil || (len(posted.Answers) == len(op.GetPosts().Posts)) != (posted.Obstacle == api.Obstacle_OBSTACLE_NONE) {
			t.Fatalf("%v gave %v, %v", op, posted, err)
		}
	})
}

func FuzzAValidLegStaysInItsKeyGroupAndIsPostedIfAccepted(f *testing.F) {
	for text := range operations {
		encoded, _ := parse(f, text).MarshalVT()
		f.Add(encoded, "5 1 0 9223372036854775806 0 0", "3 2 1 0", "2 1900000000000", "1")
	}
	f.Fuzz(func(t *testing.T, encoded []byte, head, funds, hold, refused string) {
		op := new(api.LedgerOp)
		if op.UnmarshalVT(encoded) != nil || account.Check(op) != nil || op.GetLeg() == nil {
			return
		}
		g, at := group{t, op.Account, map[string]account.Stored{}}, account.Instant{UnixMilli: 1_800_000_000_000}
		for name, value := range map[string]string{"/balance": head, "/funds": funds, "/hold/h": hold, "/refused": refused, "/currency": "EUR"} {
			g.stored[string(op.Account)+name] = account.Stored{Exists: true, Value: []byte(value)}
		}
		for _, step := range account.Outline(op).ThenOps { // Its terms may be from a damaged backup.
			g.use(append(step.GetPut().GetKey(), step.GetAdd().GetKey()...))
		}
		judged, err := account.JudgeLeg(g, op, at)
		if err != nil || !account.Accepted(judged) {
			return
		}
		if posted, err := account.PostLeg(g, op, judged.Terms, at); posted == nil || err != nil {
			t.Fatalf("%v was accepted, and then not posted (%v)", op, err)
		}
	})
}
