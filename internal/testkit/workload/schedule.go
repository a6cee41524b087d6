package workload

import (
	"math"
	"math/big"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Shares of posts that are not plain new ones.
const (
	repeatShare   = 0.02
	declineShare  = 0.01
	conflictShare = 0.002
	floorShare    = 0.25 // with a floor that they stay above
)

const minList, maxList = 10, 100

// action is what one request does.
type action uint8

const (
	readBalance action = iota
	readList
	postNew
	postAboveFloor
	postBelowFloor
	postRepeat
	postConflict
)

func (a action) writes() bool { return a != readBalance && a != readList }

type arrival struct {
	at       time.Duration // since the traffic began
	merchant int
	action   action
	limit    int // of a list
}

// schedule draws a run's arrivals. One goroutine uses it, and any may set its rate.
type schedule struct {
	rate  atomic.Pointer[float64]
	cfg   Config
	rand  *rand.Rand
	ranks zipf
	// Rank k, from 0, is merchant first + (offset + k*stride) mod count. The
	// stride is coprime with count, so each merchant has one rank.
	first, count, offset, stride int
	seconds                      float64
}

func newSchedule(cfg Config) *schedule {
	s := &schedule{cfg: cfg, rand: rand.New(rand.NewPCG(cfg.Seed, 0))}
	s.rate.Store(&cfg.Rate)
	s.first, s.count = cfg.population()
	s.offset = s.rand.IntN(s.count)
	// Steps of the golden ratio leave the hottest merchants far apart.
	s.stride = int(float64(s.count) / math.Phi)
	for new(big.Int).GCD(nil, nil, big.NewInt(int64(s.stride)), big.NewInt(int64(s.count))).Int64() != 1 {
		s.stride++
	}

	maxShare := cfg.Profile.merchantLimit() / (cfg.Rate * (1 - cfg.Hot))
	s.ranks = newZipf(s.count, cfg.Profile.Skew, min(1, maxShare))
	return s
}

func (s *schedule) merchantAt(rank int) int { return s.first + (s.offset+rank*s.stride)%s.count }

// next returns the next arrival of any shard.
func (s *schedule) next() arrival {
	s.seconds += s.rand.ExpFloat64() / *s.rate.Load()
	a := arrival{at: time.Duration(s.seconds * float64(time.Second))}
	a.merchant = s.merchantAt(s.rank())
	switch u, p := s.rand.Float64(), s.cfg.Profile; {
	case u < p.Balances:
		a.action = readBalance
	case u < p.Balances+p.Posts:
		a.action = s.postAction()
	default:
		a.action, a.limit = readList, minList+s.rand.IntN(maxList-minList+1)
	}
	return a
}

func (s *schedule) rank() int {
	if s.rand.Float64() < s.cfg.Hot {
		return 0
	}
	for {
		// A hot merchant gets its share and no more, unless it is alone.
		if rank := s.ranks.draw(s.rand); rank > 0 || s.cfg.Hot == 0 || s.count == 1 {
			return rank
		}
	}
}

func (s *schedule) postAction() action {
	switch u := s.rand.Float64(); {
	case u < repeatShare:
		return postRepeat
	case u < repeatShare+declineShare:
		return postBelowFloor
	case u < repeatShare+declineShare+conflictShare:
		return postConflict
	case u > 1-floorShare:
		return postAboveFloor
	}
	return postNew
}

func (a action) String() string {
	switch a {
	case readBalance:
		return "balance"
	case readList:
		return "list"
	}
	return "post"
}
