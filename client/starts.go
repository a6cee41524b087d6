package client

// RangeStarts returns up to limit keys inside span, in order, at which the client has heard that ranges start.
// It never waits. Work on many ranges can be divided there, since no key group lies on both sides of such a key.
func (c *Client) RangeStarts(span Span, limit int) []string {
	if c.router == nil {
		return nil // A client from Through has no routes.
	}
	return c.router.RangeStarts(span.Start, span.End, limit)
}
