// Package checker judges what clients saw of a cluster, knowing nothing of how the
// store works. It does no I/O and reads no clock, so that real processes and a
// simulation share one judge.
//
// The caller must take every time from one clock that no fault touches, a send
// time before the request leaves and a return time after the answer is in.
package checker

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// Keys is how many keys of a group are in play. Few keys make requests collide.
const Keys = 3

// Group is the prefix of some keys that are all in one key group, such as "a{7}/".
type Group string

// Key returns the name of one of the group's keys.
func (g Group) Key(i int) string { return string(g) + "k/" + strconv.Itoa(i) }

// KeySpan returns the bounds of all the group's keys.
func (g Group) KeySpan() (start, end string) { return string(g) + "k/", string(g) + "k0" }

// MarkKey returns the key that counts how often a marked write has applied.
func (g Group) MarkKey(m Mark) string { return fmt.Sprintf("%sm/%d", g, m) }

// MarkSpan returns the bounds of all the group's mark keys.
func (g Group) MarkSpan() (start, end string) { return string(g) + "m/", string(g) + "m0" }

// Verb is what a step does.
type Verb string

// The verbs. Every value is an integer, so that any key can be added to.
const (
	Get    Verb = "get"
	Scan   Verb = "scan" // of all the group's keys
	Put    Verb = "put"
	Delete Verb = "delete"
	Add    Verb = "add" // undoes its batch if the sum would be negative
)

// Step is one operation of a batch.
type Step struct {
	Verb Verb  `json:"verb"`
	Key  int   `json:"key"`
	N    int64 `json:"n,omitempty"`
}

// Test holds if a key's version is Version. A missing key's is 0.
type Test struct {
	Key     int   `json:"key"`
	Version int64 `json:"version"`
}

// Mark names a write within its group. Zero is no mark.
type Mark uint64

// Request is one atomic batch on one group.
type Request struct {
	If   *Test  `json:"if,omitempty"`
	Then []Step `json:"then"`
	Else []Step `json:"else,omitempty"`
	// Mark, if set on a write, ends each branch by adding 1 to its MarkKey.
	Mark Mark `json:"mark,omitempty"`
}

// ReadAll reads a whole group.
var ReadAll = Request{Then: []Step{{Verb: Scan}}}

// Writes reports whether the request can change anything.
func (r Request) Writes() bool {
	for _, steps := range [][]Step{r.Then, r.Else} {
		for _, s := range steps {
			if s.Verb != Get && s.Verb != Scan {
				return true
			}
		}
	}
	return false
}

// DrawRead returns a random read.
func DrawRead(r *rand.Rand) Request {
	switch a := r.IntN(Keys); r.IntN(4) {
	case 0:
		return Request{Then: []Step{{Verb: Get, Key: a}}}
	case 1:
		return Request{Then: []Step{{Verb: Get, Key: a}, {Verb: Get, Key: (a + 1) % Keys}}}
	}
	return ReadAll
}

// DrawWrite returns a random write. Its test, if it has one, is that a key is
// still as in seen. Numbers are wide enough that a read tells whose it found.
func DrawWrite(r *rand.Rand, seen State) Request {
	a, n := r.IntN(Keys), r.Int64N(1_000_000_000)
	b := (a + 1) % Keys
	switch r.IntN(10) {
	case 0, 1, 2:
		return Request{Then: []Step{{Put, a, n}}}
	case 3:
		return Request{Then: []Step{{Verb: Delete, Key: a}}}
	case 4, 5:
		return Request{Then: []Step{{Add, a, n}}}
	case 6:
		// The credit comes first, so that a debit that breaks its floor must undo it.
		return Request{Then: []Step{{Add, a, n}, {Add, b, -n}}}
	}
	return Request{If: &Test{a, seen[a].Version}, Then: []Step{{Put, a, n}, {Add, b, 1}}, Else: []Step{{Verb: Scan}}}
}

// Batch returns the request as it is sent.
func (r Request) Batch(g Group) *api.Batch {
	b := &api.Batch{ThenOps: r.ops(g, r.Then)}
	if r.If != nil {
		b.Conditions = []*api.Condition{{Key: []byte(g.Key(r.If.Key)), Target: api.Target_TARGET_VERSION, Number: r.If.Version}}
		b.ElseOps = r.ops(g, r.Else)
	}
	return b
}

func (r Request) ops(g Group, steps []Step) (ops []*api.Op) {
	for _, s := range steps {
		op, key := new(api.Op), []byte(g.Key(s.Key))
		switch s.Verb {
		case Get:
			op.Op = &api.Op_Get{Get: &api.Get{Key: key}}
		case Scan:
			start, end := g.KeySpan()
			op.Op = &api.Op_Scan{Scan: &api.Scan{Start: []byte(start), End: []byte(end)}}
		case Put:
			op.Op = &api.Op_Put{Put: &api.Put{Key: key, Value: strconv.AppendInt(nil, s.N, 10)}}
		case Delete:
			op.Op = &api.Op_Delete{Delete: &api.Delete{Key: key}}
		case Add:
			op.Op = &api.Op_Add{Add: &api.Add{Key: key, Delta: s.N, Min: new(int64)}}
		}
		ops = append(ops, op)
	}
	if r.Mark != 0 {
		ops = append(ops, &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte(g.MarkKey(r.Mark)), Delta: 1}}})
	}
	return ops
}

func (r Request) String() string {
	if r.If == nil {
		return describe(r.Then)
	}
	return fmt.Sprintf("if k%d is at v%d: %s; else: %s", r.If.Key, r.If.Version, describe(r.Then), describe(r.Else))
}

func describe(steps []Step) string {
	words := make([]string, len(steps))
	for i, s := range steps {
		switch s.Verb {
		case Scan:
			words[i] = string(Scan)
		case Get, Delete:
			words[i] = fmt.Sprintf("%s k%d", s.Verb, s.Key)
		default:
			words[i] = fmt.Sprintf("%s k%d %d", s.Verb, s.Key, s.N)
		}
	}
	return strings.Join(words, ", ")
}
