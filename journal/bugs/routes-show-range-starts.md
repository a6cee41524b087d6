# Routes show keys outside a client's rights

**Found by** a comparison of the manual's promises, by a model. The guarantees say that a client can read nothing outside its rights, and the page on security says that it can see where every range starts. The stronger one holds, so this is a bug.

**How it shows.** A client that may read only `a` calls `Locate`, and learns that a range starts at `secret/{42}`. A split by size or load chooses such a start from the stored keys. No value is shown.

**Cause.** Clients route their own requests, and nodes give each of them the same routes.

**A first attempt** had `Locate` replace each bound that the caller may not read. Lookups of `secret/{41}` and `secret/{43}` still named different ranges, so a client could find the start by bisection, and it was taken out.

**Fix.** A node cuts every span to the caller's rights as it leaves: both forms of `Locate`, the range in a redirect, the route that comes with a forwarded answer, and a recovery epoch before it is sealed. The ledger's rights count, so such a certificate still finds its holders.
A response does not say which key it is about, so a span is cut to the hull of the caller's keys in it. That is still true of every key that it covers.

A lookup outside the rights is answered with one made-up range on the node itself, from one right to the next. Refusing it would break the client of 0.4, whose `Dial` asks for the empty key and whose `Preload` needs every page.
That range has generation 1. So if a running client's certificate is renewed with wider rights, a range that has never split or moved does not replace it, and its requests take an extra hop.

**What remains.** A range's revision counts the writes to all of its keys. Hiding that would take a range for each grant, and a certificate can be issued at any time. The text of errors was not searched for keys.

**Tests.** `TestAClientLearnsNoKeyOutsideItsRightsFromRoutes` in `internal/node`, and `TestAnEpochIsCutToTheCallersRights` in `internal/gateway/server`.
