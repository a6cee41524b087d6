package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

const roundTrip = 50 * time.Millisecond

// manyRanges answers reads as a distant cluster does. Under synctest, the time that a call takes counts its round trips.
type manyRanges struct {
	// keys and splits are sorted. Each balance has the value head, and every other key has a currency.
	keys, splits []string
	head         []byte
	// No scan that starts at or after downFrom is answered, unless that is empty.
	downFrom string
	reads    atomic.Int64
}

func (s *manyRanges) do(ctx context.Context, req *api.Request) (*api.Response, error) {
	s.reads.Add(1)
	time.Sleep(roundTrip)
	if get := req.Batch.ThenOps[0].GetGet(); get != nil {
		return responseWith(&api.OpResult{Kvs: []*api.KeyValue{{Key: get.Key, Value: []byte("EUR")}}}), nil
	}
	scan, found := req.Batch.ThenOps[0].GetScan(), new(api.OpResult)
	start, end := string(scan.Start), string(scan.End)
	if s.downFrom != "" && start >= s.downFrom {
		<-ctx.Done()
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}, nil
	}
	if i, _ := slices.BinarySearch(s.splits, start+"\x00"); i < len(s.splits) && (end == "" || s.splits[i] < end) {
		end, found.Resume = s.splits[i], []byte(s.splits[i])
	}
	for i, _ := slices.BinarySearch(s.keys, start); i < len(s.keys) && (end == "" || s.keys[i] < end); i++ {
		kv := &api.KeyValue{Key: []byte(s.keys[i]), Value: []byte("EUR")}
		if len(found.Kvs) == int(scan.MaxKeys) {
			found.Resume = kv.Key
			break
		}
		if strings.HasSuffix(s.keys[i], headKey) {
			kv.Value = s.head
		}
		found.Kvs = append(found.Kvs, kv)
	}
	return responseWith(found), nil
}

func responseWith(found *api.OpResult) *api.Response {
	return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{found}}}
}

// add gives m an account with the given number of live entries, and as many archived ones. Call it in the order of the keys.
func (s *manyRanges) add(m Merchant, entries int64) {
	s.keys = append(s.keys, m.keys().of(headKey), m.keys().of(currencyKey))
	for _, place := range []string{liveEntries, archiveEntries} {
		for seq := range entries {
			s.keys = append(s.keys, m.keys().entry(place, seq+1))
		}
	}
}

// nearlyEmpty has 1,200 ranges in three regions, and an account in every hundredth.
func nearlyEmpty() (s *manyRanges, accounts []Merchant) {
	s = new(manyRanges)
	for _, region := range []string{"central", "east", "west"} {
		for i := range uint32(400) {
			m := Merchant{region, 75 * i}
			if s.splits = append(s.splits, string(m.keys())); i%100 == 0 {
				s.add(m, 0)
				accounts = append(accounts, m)
			}
		}
	}
	return s, accounts
}

// list returns the first accounts, up to limit or an error.
func (s *manyRanges) list(ctx context.Context, prefix string, limit int) (found []Merchant, _ error) {
	for m, err := range New(client.Through(s.do)).Merchants(ctx, prefix) {
		if err != nil {
			return found, err
		}
		if found = append(found, m); len(found) == limit {
			break
		}
	}
	return found, nil
}

func TestReadingEveryAccountTakesFarFewerRoundTripsThanThereAreRanges(t *testing.T) {
	kv := newOneRange(t).kv
	check(t, errorOf(New(kv).Post(t.Context(), shop, Posting{ID: "a", Amount: 5})))
	head, err := kv.Get(t.Context(), shop.keys().of(headKey))
	check(t, err)

	synctest.Test(t, func(t *testing.T) {
		s, want := nearlyEmpty()
		s.head = head.Value
		began := time.Now()
		got, err := s.list(t.Context(), "", -1)
		if trips := int(time.Since(began) / roundTrip); err != nil || !slices.Equal(got, want) || trips > 120 {
			t.Errorf("the listing took %d round trips, and gave %v, %v", trips, got, err)
		}
		began = time.Now()
		sum, err := withChanges(client.Through(s.do)).TrialBalance(t.Context(), "")
		if trips := int(time.Since(began) / roundTrip); err != nil || fmt.Sprint(sum.Totals) != "map[EUR:60]" || trips > 60 {
			t.Errorf("the trial balance took %d round trips, and gave %v, %v", trips, sum.Totals, err)
		}
	})
}

func TestAListingHasEachAccountOnceAndInOrderHoweverTheKeysAreSpread(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 0)), new(manyRanges)
			var all []Merchant
			for _, region := range []string{"east", "west"} {
				gap := []uint32{1, 50, 3_000_000}[random.IntN(3)]
				for i, number := 0, uint32(0); i < 100 && number <= MaxMerchant; i, number = i+1, number+1+random.Uint32N(gap) {
					m := Merchant{region, number}
					if random.IntN(5) == 0 {
						m.Region = m.keys().of("~inside")
					}
					s.add(m, []int64{0, 3, 3, merchantPageKeys}[random.IntN(4)])
					all = append(all, m)
					if random.IntN(3) == 0 {
						s.splits = append(s.splits, m.keys().entry(archiveEntries, 2))
					}
				}
			}
			for _, prefix := range []string{"", "west/", "east/{000000"} {
				want := slices.DeleteFunc(slices.Clone(all), func(m Merchant) bool { return !strings.HasPrefix(m.String(), prefix) })
				if got, err := s.list(t.Context(), prefix, -1); err != nil || !slices.Equal(got, want) {
					t.Errorf("seed %d, prefix %q: got %v, %v, want %v", seed, prefix, got, err, want)
				}
			}
		})
	}
}

func TestAListingWaitsOnlyForTheRangesThatItsCallerReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, all := nearlyEmpty()
		s.downFrom = s.splits[101]
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		got, err := s.list(ctx, "", 2)
		if err != nil || ctx.Err() != nil || !slices.Equal(got, all[:2]) {
			t.Errorf("the accounts before the ranges that are down were %v, %v, and the context has %v", got, err, ctx.Err())
		}
		got, err = s.list(ctx, "", 3)
		if wantError(t, err, client.ErrUnavailable); !slices.Equal(got, all[:2]) {
			t.Errorf("got %v before the error", got)
		}
	})
}

func TestAListingThatStopsEarlyWastesFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for accounts := 1; accounts <= 4; accounts++ {
			s, _ := nearlyEmpty()
			check(t, errorOf(s.list(t.Context(), "", accounts)))
			if needed := int64(100*accounts - 98); s.reads.Load() > 3*needed+listerReads {
				t.Errorf("%d accounts took %d reads, and needed %d", accounts, s.reads.Load(), needed)
			}
		}
	})
}

func TestATrialBalancePassesOtherKeysInFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &manyRanges{head: []byte("5 0 0 0 0 0")}
		for n := range 5000 {
			s.keys = append(s.keys, fmt.Sprintf("cart/%04d", n))
		}
		s.add(shop, 3)
		sum, err := withChanges(client.Through(s.do)).TrialBalance(t.Context(), "")
		if err != nil || fmt.Sprint(sum.Totals) != "map[EUR:5]" || s.reads.Load() > 20 {
			t.Errorf("%d reads gave %v, %v", s.reads.Load(), sum.Totals, err)
		}
	})
}
