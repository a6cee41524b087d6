// Package unfinished decides the transactions that were under way at a backup's instant.
//
// A new cluster is given their parts, and finishes them itself. A running cluster cannot, because its
// other ranges have long forgotten them. So Committed and Apply do that beforehand, with the same
// txn.Poll and batch.Evaluator that a cluster would use, on the same records.
package unfinished

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Decode returns a backup's record of a part, as it counts outside the cluster that was backed up.
//
// A restored cluster has had no recovery. It would take a vote from any other epoch for one that
// a recovery had cast doubt on, and abort a transaction that the old cluster had acknowledged.
func Decode(data []byte) (*txn.Record, error) {
	r, err := txn.DecodeRecord(data)
	if err == nil {
		r.Epoch, r.ExpectedEpochs = 0, nil
	}
	return r, err
}

// partName tells one part of a transaction from all others.
type partName struct {
	id     txn.ID
	digest uint64
	group  string
}

func votesOf(records []*txn.Record) map[partName]*api.Vote {
	votes := map[partName]*api.Vote{}
	for _, r := range records {
		votes[partName{r.ID, r.Digest, string(r.Group)}] = &api.Vote{Standing: r.Standing, Day: r.Day}
	}
	return votes
}

// Undecided returns the open parts whose transactions hang on the votes of groups that a backup is missing.
// Each may have been acknowledged, and may equally have been refused.
func Undecided(records []*txn.Record, missing func(group []byte) bool) (open []*txn.Record) {
	votes := votesOf(records)
	for _, r := range records {
		decides := func(group []byte) bool {
			vote, voted := votes[partName{r.ID, r.Digest, string(group)}]
			return !missing(group) && (!voted || vote.Standing == txn.Committed)
		}
		if slices.ContainsFunc(r.Groups, missing) && !slices.ContainsFunc(r.Groups, decides) {
			open = append(open, r)
		}
	}
	return open
}

// KeepOnlyVote leaves r a part that counts as before, and writes nothing if it commits.
func KeepOnlyVote(r *txn.Record) {
	if r.Open() {
		always := &api.Condition{Key: r.Group, Target: api.Target_TARGET_VERSION, Comparison: api.Comparison_COMPARISON_GREATER, Number: -1}
		r.Part = &api.Part{Commuting: r.Part.Commuting, Batch: &api.Batch{Conditions: []*api.Condition{always}}}
	}
}

// Committed takes all the records of a backup, and returns the open parts whose transactions commit, oldest first.
// It gives each the day with which it does.
func Committed(records []*txn.Record) (open []*txn.Record) {
	votes := votesOf(records)
	for _, r := range records {
		poll := txn.NewPoll(len(r.Groups))
		for i, group := range r.Groups {
			vote, voted := votes[partName{r.ID, r.Digest, string(group)}]
			if !voted {
				vote = &api.Vote{Standing: txn.Refused}
			}
			// No part of a backup can move any more, which is what a fence ensures.
			poll.Hear(i, api.Verb_VERB_FENCE, vote)
		}
		if verdict := poll.Verdict(); r.Open() && (verdict == api.Verb_VERB_COMMIT || verdict == api.Verb_VERB_SETTLE_COMMIT) {
			r.Day, open = poll.CommitDay(), append(open, r)
		}
	}
	slices.SortFunc(open, func(a, b *txn.Record) int { return a.Compare(b.Age) })
	return open
}
