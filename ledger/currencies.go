package ledger

import "sync/atomic"

// currencies has those of the accounts that transfers have used.
type currencies struct {
	remembered[string]
	// only is nil until one is known, and points to "" once there have been two.
	only atomic.Pointer[string]
}

func (c *currencies) set(m Merchant, currency string) {
	c.remembered.set(m, currency)
	switch only := c.only.Load(); {
	case currency == "":
	case only == nil:
		c.only.CompareAndSwap(nil, new(currency))
	case *only != "" && *only != currency:
		c.only.Store(new(string))
	}
}

// sole returns the currency that every account so far has had, or nothing. Among millions of accounts most
// transfers are between two that are new to their caller, which would otherwise have to read them first.
func (c *currencies) sole() string {
	if only := c.only.Load(); only != nil {
		return *only
	}
	return ""
}
