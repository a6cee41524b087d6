# A `PostAll` that was too long was repeated for 15 s, and called an unknown outcome

**How it showed.** The Node.js example sent 10,000 posts of 7 kB. Each node refused the 70 MB with gRPC's `RESOURCE_EXHAUSTED` and no name, and the manual says to repeat an error with no name.

**Cause.** A request is read before the ledger's handler runs, and only the handler named errors.

**Fix.** `rpc.Receive` has an error type for a request that every node would refuse: too long, compressed, or malformed. The ledger service names those `invalid`, and the other services keep gRPC's codes.
The example also measures a request before it sends one, which spares the upload and is right against nodes of 0.2.

gRPC refuses an unknown compression before any handler runs. Registering gzip would be global, and would make nodes compress their responses. A server's own decompressor, which is a deprecated option, has neither fault,
but there can be only one. So a gzip call is `invalid`, and one with `deflate` still gets gRPC's `UNIMPLEMENTED`, which the manual now calls final.

**Tests.** `TestTheLedgerServiceCallsABadRequestInvalid` in `internal/node`, and the last test in `examples/node/ledger.test.js`.
