package auth

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func clientWith(grants ...Grant) *Caller {
	return &Caller{Name: "app", Role: Client, Rights: NewRights(grants)}
}

func put(key string, splicedAt ...uint32) *api.Op {
	p := &api.Put{Key: []byte(key)}
	for _, offset := range splicedAt {
		p.KeySplices = append(p.KeySplices, &api.Splice{Offset: offset})
	}
	return &api.Op{Op: &api.Op_Put{Put: p}}
}

func scan(start, end string) *api.Op {
	return &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: []byte(start), End: []byte(end)}}}
}

func TestRequestsOnBothSidesOfAPrefix(t *testing.T) {
	app := clientWith(Grant{Read, "a/"}, Grant{Write, "a0"}, Grant{Write, "g}/e/1"}, Grant{Read, "\xff"})
	for name, c := range map[string]struct {
		op      *api.Op
		refusal string
	}{
		"the whole prefix":                       {scan("a/", "a0"), ""},
		"two prefixes that touch":                {scan("a/", "a1"), ""},
		"one key past them":                      {scan("a/", "a1\x00"), "lacks the read right"},
		"one key before them":                    {scan("a.\xff", "a0"), "lacks the read right"},
		"both ends inside, and a gap between":    {scan("a/", "g}/e/11"), "lacks the read right"},
		"no end":                                 {scan("a/", ""), "lacks the read right"},
		"no end, with the last prefix":           {scan("\xff", ""), ""},
		"an empty span inside":                   {scan("a/2", "a/1"), ""},
		"an empty span outside":                  {scan("z", "a/1"), "lacks the read right"},
		"a write where it may only read":         {put("a/1"), `lacks the write right to the key "a/1"`},
		"a splice after the prefix":              {put("g}/e/1", 6), ""},
		"a splice that would change the prefix":  {put("g}/e/1", 5), `every key that starts with "g}/e/"`},
		"such a splice, listed out of order":     {put("g}/e/1", 6, 5), "could compute"},
		"a splice past the end of a foreign key": {put("z}", 1<<32-1), "could compute"},
		"an import":                              {&api.Op{Op: &api.Op_Import{}}, "only nodes"},
	} {
		_, err := app.MaySend(&api.Batch{ThenOps: []*api.Op{c.op}})
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}

// The model tries every key that could tell two sets of such short prefixes apart.
func TestASpanOrPrefixIsGrantedOnlyIfEachOfItsKeysIs(t *testing.T) {
	all := [][]byte{nil}
	for i := 0; len(all[i]) < 3; i++ {
		for _, b := range []byte{0, 1, 'a', 'b', 'c', 0xff} {
			all = append(all, append(slices.Clip(all[i]), b))
		}
	}
	short := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		var grants []Grant
		for _, prefix := range rapid.SliceOfN(short, 0, 4).Draw(t, "prefixes") {
			grants = append(grants, Grant{Read, string(prefix)})
		}
		granted := func(span keys.Span) bool {
			return !slices.ContainsFunc(all, func(key []byte) bool {
				return span.Contains(key) && !slices.ContainsFunc(grants, func(g Grant) bool { return bytes.HasPrefix(key, []byte(g.Prefix)) })
			})
		}
		rights, span := NewRights(grants), keys.Span{Start: short.Draw(t, "start"), End: short.Draw(t, "end")}
		if got := rights.hasSpan(Read, span); span.Contains(span.Start) && got != granted(span) {
			t.Fatalf("%v is granted: %t", span, got)
		}
		if got := rights.hasPrefix(Read, span.Start); got != granted(keys.Prefix(span.Start)) {
			t.Fatalf("the prefix %q is granted: %t", span.Start, got)
		}
	})
}

func TestWhichAccountsAGrantCovers(t *testing.T) {
	for _, c := range []struct {
		right          Right
		prefix, region string
		number         uint32
		want           bool
	}{
		{LedgerWrite, "", "west", 7, true},
		{LedgerWrite, "east/", "east", 42, true},
		{LedgerWrite, "east/", "eastern", 42, false},
		{LedgerWrite, "east/42", "east", 42, true},
		{LedgerWrite, "east/42", "east", 420, false},
		{LedgerWrite, "east/{00000042}", "east", 42, true},
		{LedgerWrite, "east/{0000004", "east", 49, true},
		{LedgerWrite, "east/", "east/{00000042~id", 1, false},
		{LedgerWrite, "east/42", "east/{00000042}", 1, false},
		{LedgerWrite, "east/a1", "east/a1/", 0, true},
		{LedgerWrite, "east/a1", "east/a12/", 0, false},
		{LedgerWrite, "east/a1", "east/a1/reserve/", 0, false},
		{LedgerWrite, "east/a1/", "east/a1/", 0, true},
		{LedgerWrite, "east/a1/", "east/a1/reserve/", 0, true},
		{LedgerRead, "east/", "east", 42, false},
		{Write, "east/", "east", 42, true},
		{Write, "east/{00000042", "east", 42, true},
		{Write, "east/{00000042}", "east", 42, false}, // The archive is outside it.
		{Read, "east/", "east", 42, false},
	} {
		grant, err := ParseGrant(c.right, c.prefix)
		if err != nil {
			t.Fatal(err)
		}
		err = clientWith(grant).MayUseAccounts(WritesLedger, &api.PostRequest{Merchant: &api.Merchant{Region: c.region, Number: c.number}})
		if (err == nil) != c.want {
			t.Errorf("a post to %s/%d with --%s %q gave %v", c.region, c.number, c.right, c.prefix, err)
		}
	}
	if _, err := ParseGrant(LedgerRead, "east/{42}"); err == nil {
		t.Error("a prefix that no account has was taken")
	}
}

func TestACallerThatIsNotKnownMayDoNothing(t *testing.T) {
	who := CallerOf(t.Context())
	_, err := who.MaySend(&api.Batch{})
	if err == nil || who.MayUseAccounts(ReadsLedger, &api.BalanceRequest{}) == nil {
		t.Error("it may send a request")
	}
	for _, method := range Calls() {
		if who.MayCall(ClassOf(method)) == nil {
			t.Errorf("it may call %s", method)
		}
	}
	if (&Caller{Role: Node}).MayCall(ClassOf("/leasekeeper.v1.KV/New")) == nil {
		t.Error("a call that is not listed is allowed")
	}
}

func TestCheckingAnOrdinaryRequestAllocatesNothing(t *testing.T) {
	app := clientWith(Grant{Write, "east/"})
	b := &api.Batch{ThenOps: []*api.Op{put("east/{1}/id/a"), put("east/{1}/e/", 11), scan("east/{1}/e/", "east/{1}/e0")}}
	if n := testing.AllocsPerRun(100, func() {
		if _, err := app.MaySend(b); err != nil {
			t.Fatal(err)
		}
	}); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}
