# The ledger's format did not say that a copy can stop part way

**Found by** an independent test of the clients, by a model.

## How it showed

An archiver that was written from `docs/formats.md` alone copied two IDs with one `put_many`, and then deleted both originals. The archive had a range boundary
between them, so only the first was copied. A repeat of the other post paid twice.

## Cause

`put_many` stops where its range ends, and succeeds. Only the comments in the protocol file and the Go client said so. Package `ledger` itself sends the rest again.

## Fix

The format and the client's page now say so. Failing such a write was not tried: no caller can know where a range ends, so the count is what lets it go on.

## Cost and test

It costs nothing, and a sentence has no test of its own.
