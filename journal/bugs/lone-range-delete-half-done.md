# A transaction of one range delete was done in part

**Found by** two independent tests, of the client and of input, each by a model.

## How it showed

`txn --then 'delete-prefix P'` on 25,000 keys deleted 10,000 and exited 0. `client.Do`, which says "atomically", did the same.

## Cause

On the wire, a range delete that is alone in its batch means one step of a long delete, and stops with a resume key. With any other
operation beside it, it is all or nothing. `Do` sent the first form when the caller meant the second.

## Fix

`Do` and `Start` give such a batch an `else` that can never run, so it is no longer alone. Past 10,000 keys, or outside one key group, it
fails as invalid and changes nothing. `Client.DeleteRange` still goes in steps. A program that looped on `Resume` from `Do` must call that.

The wire could not change: the released client's `DeleteRange` sends the same bytes and needs the steps, and released logs hold them.
`batch.proto` had the exception at `DeleteRange`. It now has it beside the word "atomically" too, and says how to ask for all or nothing.

The span is sent twice. Nothing was measured.

## Test

`TestABatchOfOneRangeDeleteIsAtomic` in `client`, and `TestALoneDeletePrefixDeletesAllOrNothing` in `internal/cli`.

## What remains

A caller of plain gRPC still gets one step, with a resume key. No node can do better, since the Go clients of 0.2 and 0.3 send the same bytes when they want steps.
The changelog was once narrowed to the Go client to fit that. It makes its first promise again, and the gap is `lone-delete-stops-partway`.
`TestALoneDeleteStopsAndSaysWhere` in `rules/batch` shows it, and fails outright if no resume key tells of it, or if the delete stops partway when it is in both branches.
