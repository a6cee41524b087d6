package ledgerapi

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// Statement is one page of ledger.DatedEntriesAfter.
func (s *Service) Statement(ctx context.Context, req *api.StatementRequest) (*api.StatementResponse, error) {
	return serve(ctx, s, req.Merchant, func(m ledger.Merchant) (*api.StatementResponse, error) {
		if req.Limit < 1 || req.Limit > ledger.MaxList {
			return nil, fmt.Errorf("%w: a page has 1 to %d entries, not %d", ledger.ErrInvalid, ledger.MaxList, req.Limit)
		}
		mark, err := startOf(req)
		if err != nil {
			return nil, err
		}
		period, err := s.periodOf(ctx, m, req)
		if err != nil {
			return nil, err
		}
		if period.First > 1 {
			mark = ledger.Bookmark{Last: period.First - 1}
		}
		resp, last := new(api.StatementResponse), int64(math.MaxInt64)
		if req.LastSeq != nil {
			last = *req.LastSeq
		} else if req.ToDate != "" {
			last, resp.LastSeq, resp.Final = period.Last, period.Last, period.Final
		}
		if period.First > period.Last {
			last = min(last, period.Last) // The first day may be yet to come, so an entry that is posted meanwhile need not be in it.
		}

		// One entry past the page shows whether there is a next page.
		past := min(mark.Last, math.MaxInt64-ledger.MaxList-1) + int64(req.Limit) + 1
		size, end := 0, mark
		for e, err := range s.books.DatedEntriesAfter(ctx, m, &mark, min(last, past)) {
			if err != nil {
				return nil, err
			}
			if e.Seq == past || size >= pageBytes {
				resp.NextSeq, mark = e.Seq, end
				break
			}
			line := entry(e.Entry)
			line.Date = e.Date.String()
			resp.Entries, size, end = append(resp.Entries, line), size+len(e.ID)+len(e.Data), mark
		}
		resp.Bookmark = bookmark(mark)
		return resp, nil
	})
}

// periodOf finds the entries of a request's dates. It returns the zero Period if no date has any effect.
func (s *Service) periodOf(ctx context.Context, m ledger.Merchant, req *api.StatementRequest) (ledger.Period, error) {
	from, fromErr := dateOr(req.FromDate, 0)
	to, toErr := dateOr(req.ToDate, ledger.LastDate)
	if req.After != "" {
		from = 0
	}
	switch {
	case fromErr != nil || toErr != nil:
		return ledger.Period{}, cmp.Or(fromErr, toErr)
	case req.FromDate != "" && req.FirstSeq != nil, req.ToDate != "" && req.LastSeq != nil:
		return ledger.Period{}, fmt.Errorf("%w: give each end of a statement as a date or as a number, not both", ledger.ErrInvalid)
	case from == 0 && req.ToDate == "":
		return ledger.Period{}, nil
	}
	return s.books.Period(ctx, m, from, to)
}

func dateOr(text string, missing ledger.Date) (ledger.Date, error) {
	if text == "" {
		return missing, nil
	}
	return ledger.ParseDate(text)
}

// bookmarkForm ends with a full stop, so that a bookmark which has been cut short is refused.
const bookmarkForm = "%d:%d:%d:%d."

func bookmark(b ledger.Bookmark) string {
	return fmt.Sprintf(bookmarkForm, b.First, b.Last, b.Hash, b.LeaseSequence)
}

func startOf(req *api.StatementRequest) (b ledger.Bookmark, _ error) {
	switch {
	case req.FirstSeq != nil && req.After != "":
		return b, fmt.Errorf("%w: give first_seq or after, not both", ledger.ErrInvalid)
	case req.FirstSeq != nil:
		return ledger.Before(*req.FirstSeq)
	case req.After == "":
		return b, nil
	}
	if _, err := fmt.Sscanf(req.After, bookmarkForm, &b.First, &b.Last, &b.Hash, &b.LeaseSequence); err != nil || bookmark(b) != req.After {
		return b, fmt.Errorf("%w: %.100q is not a bookmark", ledger.ErrInvalid, req.After)
	}
	return b, nil
}
