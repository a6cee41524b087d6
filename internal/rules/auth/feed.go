package auth

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// MayFollow returns an error unless the caller may have a feed. The records of transactions
// name keys outside the feed's span, so they are for operators.
func (c *Caller) MayFollow(req *api.FeedRequest) error {
	span := keys.Span{Start: req.GetStart(), End: req.GetEnd()}
	switch {
	case req.GetParts():
		return c.Has(Admin)
	case c.Rights != nil && !c.InLedger && !c.Rights.hasSpan(Read, span):
		return c.lacks(Read, "some of the keys in "+span.String())
	}
	return c.Has(Client)
}
