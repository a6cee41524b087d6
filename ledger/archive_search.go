package ledger

import (
	"bytes"
	"context"
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// siftByArchive takes the posts of one request. It returns those whose IDs may be in the archive, and the check on which
// it relies for the rest, as archivedRecord does. That takes one read for each range of archived IDs, and not one for each post.
func (l *Ledger) siftByArchive(ctx context.Context, m Merchant, posts []submitted) (doubtful []submitted, _ checkpoint, _ error) {
	s := archiveSearch{l: l, m: m, asOf: checkpoint(l.checked.get(m))}
	sought := make([]soughtID, len(posts))
	for i, p := range posts {
		sought[i].id, sought[i].post = p.Id, i
	}
	slices.SortFunc(sought, func(a, b soughtID) int { return bytes.Compare(a.id, b.id) })
	if err := s.find(ctx, sought); err != nil {
		return nil, 0, err
	}
	for _, one := range sought {
		if !one.absent {
			doubtful = append(doubtful, posts[one.post])
		}
	}
	return doubtful, s.asOf, nil
}

type soughtID struct {
	id []byte
	// post is its position among the posts.
	post int
	// absent means that a range which has not been rebuilt since asOf lacks the ID.
	absent bool
}

type archiveSearch struct {
	l    *Ledger
	m    Merchant
	asOf checkpoint
}

// find takes IDs in order. The first answer shows about how many of them a range has, so the rest are then sought side by side.
func (s archiveSearch) find(ctx context.Context, sought []soughtID) error {
	ids := make([][]byte, len(sought))
	for i := range sought {
		ids[i] = sought[i].id
	}
	found, result, err := s.l.do(ctx, s.m, &api.LedgerOp{Call: &api.LedgerOp_Archived{Archived: &api.FindArchived{Ids: ids}}})
	if err != nil {
		return err
	}
	answered := int(found.Number)
	if answered < 1 || answered > len(sought) {
		return errUnreadable
	}
	for i := range sought[:answered] {
		sought[i].absent = s.asOf.covers(result)
	}
	for _, i := range found.Known {
		if int(i) >= answered {
			return errUnreadable
		}
		sought[i].absent = false
	}
	// The first range may happen to have few.
	const mostParts = 16
	rest, others := sought[answered:], s.l.together()
	for part := range slices.Chunk(rest, max(answered, len(rest)/mostParts, 1)) {
		others.Go(func() error { return s.find(ctx, part) })
	}
	return others.Wait()
}
