package checker

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// Outcome is what a client was told of a request.
type Outcome string

// The outcomes.
const (
	// Done has a result.
	Done Outcome = "done"
	// Undone means that an add broke its floor, and the batch changed nothing.
	Undone Outcome = "undone"
	// Refused is any error that says the request did not happen.
	Refused Outcome = "refused"
	// Unknown is a write that may happen at any later time, or never.
	Unknown Outcome = "unknown"
	// Nonsense is an answer that no state of the group could give.
	Nonsense Outcome = "nonsense"
)

// Answer is what a request returned.
type Answer struct {
	Outcome Outcome `json:"outcome"`
	// Else is whether the test failed.
	Else bool `json:"else,omitempty"`
	// Results has an element for each step of the branch that ran.
	Results []Result `json:"results,omitempty"`
	Error   string   `json:"error,omitempty"`
}

// Result is what a step returned: the keys that it found, or an add's sum, or how
// many keys it deleted.
type Result struct {
	Found State `json:"found,omitzero"`
	N     int64 `json:"n,omitempty"`
}

// Op is one request of a history, with all its retries.
type Op struct {
	// Client numbers the callers of one group from 0. It only lays out pictures.
	Client   int           `json:"client"`
	Request  Request       `json:"request"`
	Answer   Answer        `json:"answer"`
	Sent     time.Duration `json:"sent_ns"`
	Returned time.Duration `json:"returned_ns"`
	// By says who answered, for a person to read.
	By string `json:"by,omitempty"`
}

// Answer reads the final response to r. Nil means that none came.
func (r Request) Answer(g Group, resp *api.Response) Answer {
	if resp == nil {
		return Answer{Outcome: Unknown}
	}
	if e := resp.Error; e != nil {
		return Answer{Outcome: outcomeOf(e.Code), Error: e.Message}
	}
	a := Answer{Outcome: Done, Else: !resp.Result.GetSucceeded()}
	results := resp.Result.GetResults()
	if r.Mark != 0 && len(results) > 0 {
		results = results[:len(results)-1]
	}
	for _, result := range results {
		found, err := g.state(result.Kvs)
		if err != nil {
			return Answer{Outcome: Nonsense, Error: err.Error()}
		}
		a.Results = append(a.Results, Result{Found: found, N: result.Number})
	}
	return a
}

func outcomeOf(code api.Code) Outcome {
	switch code {
	case api.Code_CODE_OUT_OF_BOUNDS:
		return Undone
	case api.Code_CODE_OUTCOME_UNKNOWN, api.Code_CODE_ID_TOO_OLD:
		return Unknown
	case api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE, api.Code_CODE_OVERLOADED, api.Code_CODE_DISK_FULL, api.Code_CODE_KEYS_LOST:
		return Refused
	}
	return Nonsense
}

// state reads keys that must be the group's, in order.
func (g Group) state(kvs []*api.KeyValue) (s State, err error) {
	i := 0
	for _, kv := range kvs {
		for i < Keys && g.Key(i) != string(kv.Key) {
			i++
		}
		value, err := strconv.ParseInt(string(kv.Value), 10, 64)
		if i == Keys || err != nil || kv.Version < 1 {
			return s, fmt.Errorf("nobody wrote %q = %q at version %d, or it is out of order", kv.Key, kv.Value, kv.Version)
		}
		s[i] = Cell{Value: value, Version: kv.Version}
		i++
	}
	return s, nil
}

func (a Answer) String() string {
	if a.Outcome != Done {
		return strings.TrimSpace(fmt.Sprint(a.Outcome, " ", a.Error))
	}
	words := []string{"then"}
	if a.Else {
		words[0] = "else"
	}
	for _, r := range a.Results {
		if r.Found != (State{}) {
			words = append(words, r.Found.String())
		} else {
			words = append(words, strconv.FormatInt(r.N, 10))
		}
	}
	return strings.Join(words, " ")
}
