# An etcd `Range` that ran across a recovery showed half of a transaction

**Found by** an independent test of paged reads, by a model, from another's lead.

**How it showed.** A key group of 50 MB was only ever `a=100 z=0` or `a=0 z=100`. Its range lost its majority between two pages, and was recovered without the last `Txn`. The call returned `a=0 z=0`.

**Cause.** A later page's key counted as unchanged if its revision was no later than the first page's. A key that has gone back passes that test.

**Fix.** A page from another lease than the first counts as a change, so the range is read again as one answer. Looking only for a recovery's leap in the lease's sequence would have needed a constant,
and would miss two histories after a rollback. The finder's script now gets `a=100 z=0`.

**Cost.** A `Range` of over 4 MB in one range is read twice if the lease moves meanwhile.

**Test.** `TestPagesDoNotMixTwoHistories` in `internal/gateway/etcdkv`.
