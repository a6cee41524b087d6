# The Node.js client booked another amount or merchant

## Who found it
An independent test of the ledger and its clients, by a model.

## How it showed
An amount of `19.99 * 100` was booked as 1998, `'1,000'` as 1, and 2^63 as -2^63. A merchant's number that was missing,
`'m42'` or 2^32 went to merchant 0. Each got a receipt.

## The cause
The example handed its arguments to protobufjs, which converts whatever it is given. The service sees only the result.

## The fix
Every call checks its request first, and fails with `invalid`. That also covers relatives: a floor, a time, a limit, a
misspelt field, and a string as data, which the encoder reads as base64.

## The cost
The example has to list each request's fields. Speed was not measured.

## The test
`examples/node/shop.js` tries these slips, and `test/compat` runs it.
