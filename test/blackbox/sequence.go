package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// sequence is a key group whose writers append tokens: each adds 1 to a
// counter, and splices the sum into its entry's key. The final entries are then
// the one order that must explain every answer, with nothing to search.
type sequence struct {
	mu      sync.Mutex
	Group   string
	Appends []*appended
	Reads   []glimpse
}

type appended struct {
	Token      string
	Start, End time.Duration // End is that of the first acknowledgement.
	Numbers    []int64       // From every acknowledgement.
	Revision   int64
	Refusal    string // Set if its only attempt was said to have had no effect.
	request    *api.Request
}

// glimpse is one atomic read of the counter and the last entry.
type glimpse struct {
	Start, End       time.Duration
	Node             labNode
	Failed           bool // The node was under a fault when the read was sent.
	Number, Revision int64
	Token            string
}

func sequences(ctx context.Context, r *run) func(context.Context) {
	var all []*sequence
	var running sync.WaitGroup
	for region := range regions {
		for m := range sequenceMerchants {
			s := &sequence{Group: merchant(region, 10*m)}
			all = append(all, s)
			for writer := range 2 {
				random := r.random(100 + 2*len(all) + writer)
				running.Go(func() {
					for i := 0; sleep(ctx, 60*time.Millisecond); i++ {
						s.append(ctx, r, random, fmt.Sprint(writer, "-", i), writer == 0, &running)
					}
				})
			}
		}
	}
	// These do not wait for answers, so a paused node wakes to reads that were
	// sent after its successor's writes. A failed node is asked the most.
	for _, n := range r.lab.nodes {
		running.Go(func() {
			for i := 0; sleep(ctx, 10*time.Millisecond); i++ {
				if s := all[rand.IntN(len(all))]; r.leases.isFailed(n.ID) || i%3 == 0 {
					via := direct
					if rand.IntN(4) == 0 {
						via = pick(rand.New(rand.NewPCG(r.seed, uint64(i))), forwarded, routed)
					}
					running.Go(func() { s.read(ctx, r, n.ID, via) })
				}
			}
		})
	}
	running.Wait()
	return func(ctx context.Context) {
		var auditing sync.WaitGroup
		for i, s := range all {
			random := r.random(200 + i)
			auditing.Go(func() {
				for range 10 {
					s.repeat(ctx, r, random)
				}
				s.audit(ctx, r)
			})
		}
		auditing.Wait()
		record, _ := json.Marshal(all)
		if err := os.WriteFile(filepath.Join(r.lab.dir, "sequences.json"), record, 0o644); err != nil {
			log.Print(err)
		}
	}
}

func (s *sequence) audit(ctx context.Context, r *run) {
	entries, err := r.client.scanAll(ctx, s.Group+"e/", after(s.Group+"e/"), false, 0)
	if r.durable.check(err == nil, func() string { return err.Error() }) {
		s.check(r.promises, entries)
	}
}

// append either persists under one ID, or tries once so that a refusal can be held to its word.
func (s *sequence) append(ctx context.Context, r *run, random *rand.Rand, token string, persist bool, running *sync.WaitGroup) {
	entry := put(s.Group+"e/", token)
	entry.GetPut().KeySplices = []*api.Splice{{Op: 0, Offset: uint32(len(s.Group) + 2), Width: 12}}
	a := &appended{Token: token, Start: now(), request: r.client.write(batch(add(s.Group+"n", 1), entry))}
	s.mu.Lock()
	s.Appends = append(s.Appends, a)
	s.mu.Unlock()
	try := func() *api.Response {
		return r.client.attempt(ctx, anyNode(), route(rand.IntN(int(routes))), a.request, 8*time.Second)
	}
	if !persist {
		running.Go(func() {
			resp := try()
			s.note(a, resp)
			if code := resp.GetError().GetCode(); resp.Error != nil && code != api.Code_CODE_OUTCOME_UNKNOWN {
				s.mu.Lock()
				a.Refusal = resp.Error.String()
				s.mu.Unlock()
			}
		})
		return
	}
	for range random.IntN(3) {
		running.Go(func() { s.note(a, try()) })
	}
	s.note(a, r.client.settle(ctx, a.request))
	if random.IntN(4) == 0 {
		s.repeat(ctx, r, random)
	}
}

// repeat sends an acknowledged append again, long after.
func (s *sequence) repeat(ctx context.Context, r *run, random *rand.Rand) {
	s.mu.Lock()
	a := s.Appends[random.IntN(len(s.Appends))]
	acknowledged := len(a.Numbers) > 0
	s.mu.Unlock()
	if !acknowledged {
		return
	}
	resp := r.client.insist(ctx, a.request)
	s.note(a, resp)
	if resp.Error != nil {
		forgotten := resp.Error.Code == api.Code_CODE_ID_TOO_OLD && now()-a.Start > 10*time.Minute-time.Second
		r.firstResult.check(forgotten, func() string { return fmt.Sprintf("%s%s after %v: %v", s.Group, a.Token, now()-a.Start, resp) })
	}
}

func (s *sequence) note(a *appended, resp *api.Response) {
	if resp.Result == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(a.Numbers) == 0 {
		a.End, a.Revision = now(), resp.Revision
	}
	a.Numbers = append(a.Numbers, resp.Result.Results[0].Number)
}

func (s *sequence) read(ctx context.Context, r *run, n labNode, via route) {
	g := glimpse{Start: now(), Node: n, Failed: r.leases.isFailed(n)}
	resp := r.client.attempt(ctx, n, via, read(get(s.Group+"n"), scan(s.Group+"e/", after(s.Group+"e/"), true, 1)), 12*time.Second)
	g.End, g.Revision = now(), resp.Revision
	if resp.Error != nil {
		if g.Failed && resp.Error.Code != api.Code_CODE_OUTCOME_UNKNOWN {
			r.deposed.check(!final(resp), func() string { return "the refusal is not retryable: " + resp.String() })
		}
		return
	}
	for _, kv := range resp.Result.Results[0].Kvs {
		g.Number, _ = strconv.ParseInt(string(kv.Value), 10, 64)
	}
	for _, kv := range resp.Result.Results[1].Kvs {
		g.Token = string(kv.Value)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Reads = append(s.Reads, g)
}
