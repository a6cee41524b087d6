package ledger

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// cashier is a second account in the buyer's region.
var cashier = Merchant{"west", 4}

// eachWay runs a test on four open accounts, once with the caller making its own transactions and once with a node.
func eachWay(t *testing.T, test func(t *testing.T, w *twin)) {
	for _, support := range []api.LedgerSupport{typed, whole} {
		t.Run(support.String(), func(t *testing.T) {
			w := newTwin(t, support)
			for _, m := range []Merchant{buyer, shop, fees, cashier} {
				check(t, errorOf(w.books.Open(t.Context(), m, "EUR")))
			}
			check(t, errorOf(w.books.Post(t.Context(), buyer, Posting{ID: "deposit", Amount: 1000})))
			test(t, w)
			for _, m := range []Merchant{buyer, shop, fees, cashier} {
				check(t, errorOf(w.books.Reconcile(t.Context(), m)))
			}
		})
	}
}

// archiveAll moves every entry so far to the archive, and has everybody forget that.
func (w *twin) archiveAll(t *testing.T) {
	for _, m := range []Merchant{buyer, shop, fees, cashier} {
		check(t, errorOf(w.books.Post(t.Context(), m, Posting{ID: fmt.Sprint("newest", w.requests.Add(1))})))
		check(t, errorOf(w.books.Archive(t.Context(), m, 1)))
	}
	w.restart()
}

// keysUnder returns all that is stored under a prefix.
func (w *twin) keysUnder(t *testing.T, prefix string) (kvs []*client.KeyValue) {
	for kv, err := range w.kv.All(t.Context(), client.Prefix(prefix), client.ScanOptions{}) {
		check(t, err)
		kvs = append(kvs, kv)
	}
	return kvs
}

// savepoint returns a function that takes the keys under a prefix back to what they are now, as a recovery may.
func (w *twin) savepoint(t *testing.T, prefix string) func() {
	saved := w.keysUnder(t, prefix)
	return func() {
		check(t, errorOf(w.kv.DeleteRange(t.Context(), client.Prefix(prefix))))
		for _, kv := range saved {
			check(t, errorOf(w.kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Put(string(kv.Key), kv.Value)}})))
		}
	}
}

func labelled(id string, amount int64, refs ...string) Transfer {
	t := payment(id, amount)
	t.Refs, t.Metadata = refs, map[string]string{"order": "17", "name": "Ada"}
	return t
}

func refund(id string, amount int64) Transfer {
	return Transfer{ID: id, Legs: []Leg{{Merchant: shop, Amount: -amount}, {Merchant: buyer, Amount: amount}}}
}

func TestAPaymentIsFoundByAnyLegOrReferenceHoweverOld(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		ctx, sale := t.Context(), labelled("a", 400, "order:17", "psp:1")
		check(t, errorOf(w.books.Transfer(ctx, sale)))
		check(t, errorOf(w.books.Transfer(ctx, payment("plain", 100))))
		sale.Legs[0].Floor, sale.Effective = nil, DateOf(w.now)
		for range 2 {
			byRef, err := w.books.GetTransferByRef(ctx, "psp:1")
			if check(t, err); !reflect.DeepEqual(byRef.Transfer, sale) || byRef.Home != buyer {
				t.Fatalf("found %+v", byRef)
			}
			for _, m := range []Merchant{buyer, shop, fees} {
				if byID, err := w.books.GetTransfer(ctx, m, "a"); err != nil || !reflect.DeepEqual(byID, byRef) {
					t.Fatalf("found %+v, %v in %s", byID, err, m.Name())
				} else if plain, err := w.books.GetTransfer(ctx, m, "plain"); err != nil || len(plain.Legs) != 3 || string(plain.Data) != "beans" {
					t.Fatalf("found %+v, %v in %s", plain, err, m.Name())
				}
			}
			w.archiveAll(t)
		}
		wantError(t, errorOf(w.books.GetTransferByRef(ctx, "psp:2")), ErrNotFound)
		wantError(t, errorOf(w.books.GetTransfer(ctx, cashier, "a")), ErrNotFound)
		wantError(t, errorOf(w.books.GetTransfer(ctx, buyer, "deposit")), ErrInvalid)
	})
}

func TestAReferenceBelongsToOneTransfer(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		ctx := t.Context()
		wantError(t, errorOf(w.books.Transfer(ctx, labelled("too much", 2000, "r"))), ErrDeclined)
		first, err := w.books.Transfer(ctx, labelled("a", 400, "r", "s"))
		check(t, err)
		for range 2 {
			wantError(t, errorOf(w.books.Transfer(ctx, labelled("b", 100, "free", "r"))), ErrConflict)
			wantError(t, errorOf(w.books.Transfer(ctx, labelled("too much", 2000, "r"))), ErrDeclined)
			wantError(t, errorOf(w.books.Transfer(ctx, labelled("a", 400, "r"))), ErrConflict)
			other := labelled("a", 400, "s", "r")
			if again, err := w.books.Transfer(ctx, other); err != nil || !again[0].Repeat || again[0].Seq != first[0].Seq {
				t.Fatalf("the repeat got %v, %v", again, err)
			}
			other.Metadata["name"] = "Eve"
			wantError(t, errorOf(w.books.Transfer(ctx, other)), ErrConflict)
			w.archiveAll(t)
		}
		check(t, errorOf(w.books.Freeze(ctx, buyer)))
		wantError(t, errorOf(w.books.Transfer(ctx, labelled("b", 100, "free", "r"))), ErrConflict)
		check(t, errorOf(w.books.Unfreeze(ctx, buyer)))
		check(t, errorOf(w.books.Transfer(ctx, labelled("b", 100, "free"))))
	})
}

func TestLabelsHaveLimits(t *testing.T) {
	for name, c := range map[string]struct {
		refs     []string
		metadata map[string]string
		valid    bool
	}{
		"the most":      {[]string{"a", "b", "c", strings.Repeat("d", 128)}, map[string]string{"k": strings.Repeat("v", 4095)}, true},
		"five":          {refs: []string{"a", "b", "c", "d", "e"}},
		"twice":         {refs: []string{"a", "a"}},
		"empty":         {refs: []string{""}},
		"long":          {refs: []string{strings.Repeat("d", 129)}},
		"binary":        {refs: []string{"\xff"}},
		"much metadata": {metadata: map[string]string{"k": strings.Repeat("v", 4096)}},
		"no key":        {metadata: map[string]string{"": "v"}},
	} {
		sale := payment("a", 100)
		if sale.Refs, sale.Metadata = c.refs, c.metadata; (sale.Check() == nil) != c.valid {
			t.Errorf("%s: got %v", name, sale.Check())
		}
	}
}

func TestReversalsNeverExceedTheirOriginal(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		ctx := t.Context()
		check(t, errorOf(w.books.Transfer(ctx, payment("a", 400))))
		wantError(t, errorOf(w.books.Reverse(ctx, shop, "a", refund("over", 371))), ErrExceedsOriginal)
		wantError(t, errorOf(w.books.Reverse(ctx, shop, "a", refund("again", -1))), ErrInvalid)
		wantError(t, errorOf(w.books.Reverse(ctx, shop, "b", refund("early", 1))), ErrNotFound)
		wantError(t, errorOf(w.books.Reverse(ctx, shop, "a", Transfer{ID: "stranger", Legs: []Leg{{shop, -1, nil}, {cashier, 1, nil}}})), ErrInvalid)
		short := refund("short", 300)
		short.Legs[0].Floor = new(int64(100))
		for round := range 2 {
			wantError(t, errorOf(w.books.Reverse(ctx, shop, "a", short)), ErrDeclined)
			if got, err := w.books.Reverse(ctx, fees, "a", refund("r1", 300)); err != nil || got[0].Balance != 70 || got[0].Repeat != (round > 0) {
				t.Fatalf("got %v, %v", got, err)
			}
			wantError(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("r2", 71))), ErrExceedsOriginal)
			wantError(t, errorOf(w.books.Reverse(ctx, buyer, "a", Transfer{ID: "all"})), ErrExceedsOriginal)
			wantError(t, errorOf(w.books.Transfer(ctx, refund("r1", 300))), ErrConflict)
			w.archiveAll(t)
		}
		check(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("r2", 70))))
		wantError(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("r3", 1))), ErrExceedsOriginal)
		p, err := w.books.GetTransfer(ctx, shop, "a")
		if want := (Reversal{Link{shop, "r2"}, []Leg{{buyer, 70, nil}, {shop, -70, nil}}}); err != nil || len(p.Reversals) != 2 || !reflect.DeepEqual(p.Reversals[1], want) {
			t.Fatalf("found %+v, %v", p, err)
		}
		if r, err := w.books.GetTransfer(ctx, buyer, "r1"); err != nil || *r.Reverses != (Link{buyer, "a"}) {
			t.Fatalf("found %+v, %v", r, err)
		}
		// The first answer stands once something else stops the call too.
		check(t, errorOf(w.books.Close(ctx, shop)))
		wantError(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("r3", 1))), ErrExceedsOriginal)
	})
}

func TestATransferOfAHundredLegsIsReversedWholeUnderFourReferences(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		ctx, payout := t.Context(), Transfer{ID: "a", Legs: []Leg{{Merchant: buyer, Amount: 1 - MaxLegs}}}
		for n := range uint32(MaxLegs - 1) {
			payout.Legs = append(payout.Legs, Leg{Merchant: Merchant{"north", n}, Amount: 1})
			check(t, errorOf(w.books.Open(ctx, Merchant{"north", n}, "EUR")))
		}
		check(t, errorOf(w.books.Transfer(ctx, payout)))
		if got, err := w.books.Reverse(ctx, Merchant{"north", 7}, "a", Transfer{ID: "b", Refs: []string{"1", "2", "3", "4"}}); err != nil || got[0].Balance != 1000 {
			t.Fatalf("got %v, %v", got, err)
		}
		wantError(t, errorOf(w.books.Reverse(ctx, buyer, "a", Transfer{ID: "c"})), ErrExceedsOriginal)
	})
}

func TestAPaymentHasALimitedNumberOfReversals(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		check(t, errorOf(w.books.Transfer(t.Context(), payment("a", 400))))
		for n := range MaxReversals {
			check(t, errorOf(w.books.Reverse(t.Context(), buyer, "a", refund(fmt.Sprint(n), 1))))
		}
		wantError(t, errorOf(w.books.Reverse(t.Context(), buyer, "a", refund("more", 1))), ErrInvalid)
		check(t, errorOf(w.books.Reverse(t.Context(), buyer, "a", refund("0", 1))))
	})
}

func TestDataStaysInItsRegionAndLabelsWithTheRecord(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		sale := Transfer{ID: "a", Data: []byte("DATA"), Refs: []string{"LABEL"}, Metadata: map[string]string{"LABEL": "LABEL"}, Legs: []Leg{{buyer, -3, nil}, {cashier, 1, nil}, {shop, 2, nil}}}
		w.seeLeg = func(op *api.LedgerOp) {
			if !bytes.HasPrefix(op.Account, []byte("west/")) && (bytes.Contains(encoded(op), sale.Data) || bytes.Contains(encoded(op), []byte("LABEL"))) {
				t.Errorf("another region was sent %v", op)
			}
		}
		check(t, errorOf(w.books.Transfer(t.Context(), sale)))
		declined := Transfer{ID: "b", Data: sale.Data, Legs: payment("b", 5000).Legs}
		wantError(t, errorOf(w.books.Transfer(t.Context(), declined)), ErrDeclined)
		var data, labels []string
		for _, kv := range w.keysUnder(t, "") {
			if all := slices.Concat(kv.Key, kv.Value); bytes.Contains(all, sale.Data) {
				data = append(data, string(kv.Key))
			} else if bytes.Contains(all, []byte("LABEL")) {
				labels = append(labels, string(kv.Key))
			}
		}
		if !slices.Equal(data, []string{buyer.keys().entry(liveEntries, 2), cashier.keys().entry(liveEntries, 1)}) || labels != nil {
			t.Errorf("%q have the data, and %q only labels", data, labels)
		}
		if e, err := w.books.Lookup(t.Context(), shop, "a"); err != nil || !e.DataElsewhere || len(e.Data) > 0 {
			t.Errorf("the other region has %+v, %v", e, err)
		}
		sale.Data, w.seeLeg = []byte("other"), nil
		slices.Reverse(sale.Legs)
		wantError(t, errorOf(w.books.Transfer(t.Context(), sale)), ErrConflict)
	})
}

func TestARepeatMendsWhateverPartOfAReversalIsLost(t *testing.T) {
	prefixes := []string{buyer.String(), shop.String(), buyer.keys().of(account.ReversalsPart), account.RefKeys}
	for lost := 1; lost < 1<<len(prefixes); lost++ {
		eachWay(t, func(t *testing.T, w *twin) {
			ctx, back := t.Context(), refund("r", 300)
			back.Refs, back.Data = []string{"re_1"}, []byte("too sour")
			check(t, errorOf(w.books.Transfer(ctx, payment("a", 400))))
			var losses []func()
			for i, prefix := range prefixes {
				if lost&(1<<i) != 0 {
					losses = append(losses, w.savepoint(t, prefix))
				}
			}
			check(t, errorOf(w.books.Reverse(ctx, buyer, "a", back)))
			for _, lose := range losses {
				lose()
			}
			torn, err := w.books.TornTransfers(ctx)
			if allLegs, noLeg := lost&3 == 0, lost&3 == 3; err != nil || (len(torn) == 0) != noLeg || !noLeg && (torn[0].ID != "r" || torn[0].Unlinked != allLegs) {
				t.Fatalf("after losing %b, these are torn: %v, %v", lost, torn, err)
			}
			slices.Reverse(back.Legs)
			check(t, errorOf(w.books.Reverse(ctx, buyer, "a", back)))
			if torn, err := w.books.TornTransfers(ctx); err != nil || len(torn) > 0 {
				t.Fatalf("after mending %b, these are torn: %v, %v", lost, torn, err)
			}
			if r, err := w.books.GetTransferByRef(ctx, "re_1"); err != nil || string(r.Data) != "too sour" || (r.Home == shop) != (lost&3 != 3) {
				t.Fatalf("after losing %b, found %+v, %v", lost, r, err)
			}
			if balance, err := w.books.Balance(ctx, shop); err != nil || balance != 70 {
				t.Fatalf("after losing %b, the shop has %d, %v", lost, balance, err)
			}
			wantError(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("more", 71))), ErrExceedsOriginal)
			check(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("rest", 70))))
		})
	}
}

func TestAReversalThatNoLongerFitsItsOriginalIsNamedUntilItIsSettled(t *testing.T) {
	for meanwhile, exceeds := range map[int64]bool{70: false, 71: true} {
		eachWay(t, func(t *testing.T, w *twin) {
			ctx := t.Context()
			check(t, errorOf(w.books.Transfer(ctx, payment("a", 400))))
			lose := w.savepoint(t, buyer.keys().of(account.ReversalsPart))
			check(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("lost", 300))))
			lose()
			check(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("meanwhile", meanwhile))))
			check(t, errorOf(w.books.Reverse(ctx, buyer, "a", refund("lost", 300))))
			torn, err := w.books.TornTransfers(ctx)
			if err != nil || (len(torn) > 0) != exceeds || exceeds && (len(torn) != 1 || torn[0].ID != "lost" || !torn[0].Contested) {
				t.Fatalf("after a refund of %d, these are named: %+v, %v", meanwhile, torn, err)
			}
			for _, named := range torn {
				check(t, errorOf(w.books.Post(ctx, shop, Posting{ID: SettlingID + named.Name})))
			}
			if torn, err := w.books.TornTransfers(ctx); err != nil || len(torn) > 0 {
				t.Errorf("once settled, these are named: %+v, %v", torn, err)
			}
		})
	}
}

func TestATransferFromBeforeTheUpgradeIsRepeatedAndMendedAsItWas(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		ctx, old, lose := t.Context(), New(w.kv), w.savepoint(t, shop.String())
		check(t, errorOf(old.Transfer(ctx, payment("a", 400))))
		lose()
		if got, err := w.books.Transfer(ctx, payment("a", 400)); err != nil || !got[0].Repeat || got[1].Repeat {
			t.Fatalf("got %v, %v", got, err)
		}
		wantError(t, errorOf(w.books.Reverse(ctx, shop, "a", Transfer{ID: "b"})), ErrInvalid)
	})
}

func TestReconcileFindsARecordThatHasBeenChanged(t *testing.T) {
	eachWay(t, func(t *testing.T, w *twin) {
		check(t, errorOf(w.books.Transfer(t.Context(), labelled("a", 400))))
		defer w.savepoint(t, buyer.String())()
		kv := w.keysUnder(t, buyer.keys().entry(liveEntries, 2))[0]
		check(t, errorOf(w.kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Put(string(kv.Key), bytes.Replace(kv.Value, []byte("Ada"), []byte("Eve"), 1))}})))
		if _, err := w.books.Reconcile(t.Context(), buyer); !isDamage(err) {
			t.Errorf("got %v", err)
		}
	})
}

func FuzzAnyAnnexIsARecordOrDamage(f *testing.F) {
	o := paymentOrder{Transfer: labelled("a", 400, "r"), hold: "h", keepOpen: true}
	f.Add(o.record())
	f.Add(encoded(&api.TransferRecord{Home: buyer.group()}))
	f.Fuzz(func(t *testing.T, annex []byte) {
		record, err := buyer.recordIn(storedEntry{Entry: Entry{ID: "a", Transfer: o.name()}, annex: annex})
		if read, _ := orderIn("a", record); err != nil && !isDamage(err) || len(record.GetLegs()) > 0 && !reflect.DeepEqual(read.Metadata, o.Metadata) {
			t.Errorf("read %v, %v", record, err)
		}
	})
}

func TestAPaymentWhoseEntriesAreInTheBucketIsFoundRepeatedAndReversed(t *testing.T) {
	w, cold, ctx := newTwin(t, whole), new(coldMemory), t.Context()
	w.server.l.cold = cold
	for _, m := range []Merchant{buyer, shop, fees} {
		check(t, errorOf(w.books.Open(ctx, m, "EUR")))
	}
	check(t, errorOf(w.books.Post(ctx, buyer, Posting{ID: "deposit", Amount: 1000})))
	check(t, errorOf(w.books.Transfer(ctx, labelled("a", 400, "r"))))
	check(t, errorOf(w.books.Transfer(ctx, payment("newest", 100))))
	for _, m := range []Merchant{buyer, shop, fees} {
		parcel, err := w.server.Pack(ctx, m, w.now.Add(time.Hour), cold)
		check(t, err)
		check(t, errorOf(parcel.Commit(ctx)))
	}
	if left := w.keysUnder(t, buyer.keys().of(liveEntries)); len(left) != 1 {
		t.Fatalf("%d entries have stayed", len(left))
	}
	check(t, errorOf(w.books.Transfer(ctx, labelled("a", 400, "r"))))
	check(t, errorOf(w.books.Reverse(ctx, fees, "a", Transfer{ID: "b"})))
	if p, err := w.books.GetTransferByRef(ctx, "r"); err != nil || p.Metadata["name"] != "Ada" || len(p.Reversals) != 1 {
		t.Errorf("found %+v, %v", p, err)
	}
	check(t, errorOf(w.server.l.Reconcile(ctx, shop)))
}
