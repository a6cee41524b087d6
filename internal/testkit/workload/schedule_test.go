package workload

import (
	"context"
	"math"
	"testing"

	"tallybrook.example/leasekeeper/ledger"
)

const draws = 200_000

// draw returns a schedule, and the share of its arrivals for each merchant and action.
func draw(t *testing.T, cfg Config) (*schedule, map[int]float64, map[action]float64) {
	t.Helper()
	if err := cfg.Validate(); err != nil {
		t.Fatal(err)
	}
	s := newSchedule(cfg.withDefaults())
	merchants, actions := map[int]float64{}, map[action]float64{}
	for range draws {
		a := s.next()
		merchants[a.merchant] += 1.0 / draws
		actions[a.action] += 1.0 / draws
	}
	return s, merchants, actions
}

// wantShare allows four standard deviations.
func wantShare(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 4*math.Sqrt(want*(1-want)/draws) {
		t.Errorf("%s has a share of %.5f, want %.5f", what, got, want)
	}
}

func TestDayIsZipfWithScatteredRanks(t *testing.T) {
	const n = 90_000
	s, merchants, actions := draw(t, Config{Merchants: n, Rate: 10_000, Profile: Day})
	var sum float64
	placed, hundredths := map[int]bool{}, map[int]bool{}
	for rank := range n {
		sum += math.Pow(float64(rank+1), -0.99)
		placed[s.merchantAt(rank)] = true
		if rank < 100 {
			hundredths[s.merchantAt(rank)*100/n] = true
		}
	}
	for _, rank := range []int{0, 1, 9, 99} {
		wantShare(t, "a rank", merchants[s.merchantAt(rank)], math.Pow(float64(rank+1), -0.99)/sum)
	}
	if len(placed) != n || len(hundredths) < 70 {
		t.Errorf("%d merchants have a rank, and the top 100 lie in %d hundredths of the keys", len(placed), len(hundredths))
	}
	wantShare(t, "balance", actions[readBalance], 0.7)
	wantShare(t, "list", actions[readList], 0.1)
	wantShare(t, "repeat", actions[postRepeat], 0.2*repeatShare)
	if rate := draws / s.seconds; math.Abs(rate/10_000-1) > 0.01 {
		t.Errorf("%.0f arrivals a second", rate)
	}
}

func TestNoMerchantPassesItsLimit(t *testing.T) {
	s, merchants, _ := draw(t, Config{Merchants: 100, Rate: 400_000, Profile: Day})
	for rank := range 3 {
		wantShare(t, "a capped merchant by day", merchants[s.merchantAt(rank)], 25_000.0/400_000)
	}
	s, merchants, _ = draw(t, Config{Merchants: 15, Rate: 100_000, Profile: Night})
	wantShare(t, "a capped merchant by night", merchants[s.merchantAt(0)], 5_000/0.7/100_000)
}

func TestHotMerchantInOneRegion(t *testing.T) {
	cfg := Config{Merchants: 100, Rate: 1000, Profile: Day, Region: "central", Hot: 0.3}
	s, merchants, _ := draw(t, cfg)
	wantShare(t, "the hot merchant", merchants[s.merchantAt(0)], 0.3)
	for number := range cfg.Merchants {
		if m := s.cfg.Merchant(number); (merchants[number] > 0) != (s.cfg.Regions[s.cfg.home(number)] == "central") {
			t.Errorf("%v has a share of %v", m, merchants[number])
		}
	}
}

func TestEntrySizes(t *testing.T) {
	var large float64
	for n := range uint32(draws) {
		switch size := len(runID("wl-0123456789").posting(ledger.Merchant{}, n).Data); {
		case size == 25<<10:
			large += 1.0 / draws
		case size < 128 || size > 1024:
			t.Fatalf("an entry has %d bytes", size)
		}
	}
	wantShare(t, "25 KB", large, 1.0/largeOneIn)
}

func TestBadConfigsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"no merchants":           func(c *Config) { c.Merchants = 0 },
		"no rate":                func(c *Config) { c.Rate = math.NaN() },
		"no profile":             func(c *Config) { c.Profile = Profile{} },
		"an unknown region":      func(c *Config) { c.Region = "north" },
		"a shard counted from 1": func(c *Config) { c.Shard = Shard{Index: 2, Count: 2} },
		"an empty region":        func(c *Config) { c.Merchants, c.Region = 1, "west" },
		"past every limit":       func(c *Config) { c.Merchants, c.Rate = 2, 50_001 },
	} {
		cfg := busy()
		spoil(&cfg)
		if _, err := Start(context.Background(), newFake(), cfg); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
