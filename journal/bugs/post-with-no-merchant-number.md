# A post with no merchant number credited merchant 0

**How it showed.** A call to the ledger service that named a region and no number got a receipt, and the money was in merchant 0's account. All six calls read a missing number as 0.

**Cause.** A plain proto3 number has no presence, and most encoders leave out a 0.

| Option | Cost |
|---|---|
| Make the field `optional` | Its Go type becomes a pointer, so every Go program that calls the service stops compiling, whichever merchants it has |
| Refuse merchant 0 | Its existing entries could not be reached through the service |
| **Refuse a 0 unless it was on the wire, or `number_is_zero` is set** | About 40 lines that look at the request's bytes, and only when the number is 0 |

**Fix.** The last. A caller that never uses merchant 0 changes nothing, and neither does one whose encoder sends a 0.

**The other fields.** A missing merchant, region, posting, ID or limit was refused already. A missing amount is still an amount of 0: posts of 0 are valid, their encoders leave the field out, and no money moves.

**A false alarm.** The decoder's fuzzer crashed at once, but in the test: protobuf's `String` panics on an unknown group that vtprotobuf's decoder lets through. The test now compares encodings.

**Tests.** `TestTheLedgerServiceCallsABadRequestInvalid` in `internal/node`, and `FuzzZeroKeeping`.
