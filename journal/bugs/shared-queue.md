# One caller's flood delays other callers of `KV.Do` and etcd's API

**Found by** a review of the journal and documents, by a model. **Still open.**

**How it shows.** With 576 calls of one connection waiting at a node that is short of CPU, a call from another connection waited for all of them.

**Cause.** Streams are served in turn. But a node routes all its unary calls through one stream to each holder, so there they are one client.

**What a fix needs.** The router would have to take turns among its callers, or name the caller in each request. Neither was tried.

**Test.** `TestACallDoesNotWaitBehindAnotherConnectionsFlood` in `internal/gateway/server`, marked as `shared-queue`.
