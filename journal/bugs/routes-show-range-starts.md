# Routes show keys outside a client's rights

**Found by** a comparison of the manual's promises, by a model. The guarantees say that a client can read nothing outside its rights, and the page on security says that it can see where every range starts. The stronger one holds, so this is a bug.

**How it shows.** A client that may read only `a` calls `Locate`, and learns that a range starts at `secret/{42}`. A split by size or load chooses such a start from the stored keys. No value is shown.

**Cause.** Clients route their own requests, and nodes give each of them the same routes.

**Open,** as `routes-show-range-starts`. A fix would have to cut every span to the caller's rights wherever it leaves a node: both forms of `Locate`, the range in each redirect, and the spans of recovery epochs, which are sealed.
The Go client of 0.3 loads the whole directory, so it would also have to be tried against pages with gaps that never fill. Cutting `Locate` alone would stop a client from listing every start, but redirects would still show the two beside its own keys.

We built that much: `Locate` replaced each bound that the caller may not read. The marked test passed, but lookups of `secret/{41}` and `secret/{43}` still named different ranges, so a client can find the start by bisection.
It was taken out, since it hid nothing and gave clients spans that are not the ranges' own. Refusing such lookups is the next step to try, with the client of 0.3.

A range's revision also counts the writes to all of its keys. Hiding that would take a range for each grant, and a certificate can be issued at any time.

**Test.** `TestAClientLearnsNoKeyOutsideItsRightsFromRoutes` in `internal/node`, which fails if the key itself can be read.
