# Keeping the workload off real merchants

## The problem

`workload ledger` posted to merchants' real keys, and only a warning stood between it and a real ledger. With the build at 6117f8f,
`TestTheWorkloadLeavesARealLedgerAlone` finds 350 keys of real merchants turned into 3,518.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Refuse a cluster that is not a lab | A real cluster is what most needs measuring, and a lab can hold a ledger too |
| Skip merchants that have other entries | A read of every merchant first, and a real merchant that starts later inherits made-up entries |
| One prefix for all its keys | They would all fall in one range and one region |
| **A suffix inside each merchant's own prefix** | The same ranges and placement as the real merchants, and none of their keys |

The suffix is part of the account's region, as in `east/{00000042~load`. Package `ledger` knows it only to [leave those accounts out of the books](bugs/the-workload-showed-in-the-books.md), and a file
from `--save` names its accounts in full, which keeps older files readable. It makes each key 15 bytes longer than a real one.
