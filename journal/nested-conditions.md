# When a nested condition is tested

## The problem

Two nested batches, each "if this ID is missing, add 100 and put the ID", both applied when they had the same ID. Every condition
was tested before any write, because etcd does that. But every other step of a batch sees the writes before it, and the first use
that anyone has for nesting is several posts in one batch.

## Options

These were weighed on their meaning, and nothing was measured.

| Option | Verdict |
|---|---|
| Refuse a batch in which a nested condition's key may be written earlier | Two posts that each test one balance could never share a batch |
| Refuse it only when the two orders disagree | No answer changes silently, but whether a batch is valid would depend on the data |
| **Test each nested batch when its turn comes** | It is what the batch appears to say. A program that relied on the old order must set a flag |

etcd's API sets that flag, `conditions_first`, on every transaction. It is part of the request, so the evaluator does not need
to know which API a batch came through.

A flag cannot serve for logs of format 1, whose requests do not have it. Those replay under `batch.Format1`, which tests conditions
first, refuses integer conditions as that build did, and ignores the fields added since.
