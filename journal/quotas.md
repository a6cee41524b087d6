# Quotas for what callers can make a node hold

## The problem

Admission bounds requests, which the node finishes by itself. But a caller decides how long a stream's message or a feed's change stays in memory. Independent tests, by a model, took a node to 3 GiB with unfinished messages, and past 2 GiB with paused feeds. One client could also take all of a node's feeds.

## The choices

The alternatives below were weighed on paper, and not built.

| Question | Chosen | Dropped |
|---|---|---|
| Who is a caller? | A certificate on a host | A connection, as in admission. The Go client opens one for each feed |
| How much may one have? | Three times what it leaves free, so three quarters if it is alone | A fixed share, which is either too small for a lone caller or used up by a few |
| What if there is no room? | Wait up to 10 s, and then name the limit | Refusing at once. That ends a whole stream, so a burst of large puts would break the Go client's connections |
| When does a message count? | Whole, before it is read | In doubling pieces, as for unary calls. Streams that wait while they hold pieces would deadlock |
| How is memory taken back? | Close the connection of a caller that has stalled while others wait | Ending its call. gRPC keeps what it has queued for a stream until the client reads it or the connection closes |
| What has stalled? | Under 64 KiB in 3 s, or [longer behind a full buffer](bugs/slow-readers-were-cut-off.md) | A limit on age. Forty slow callers would cut each other off for ever |

## Wrong guesses

The first plan counted messages in the registrar that already counts responses. That wraps the guard's stream, which checks a ledger feed's accounts in its own `RecvMsg`, so reading past it would have skipped the check. The inbox is the server's first interceptor instead.

The first version also [cut off slow readers](bugs/slow-readers-were-cut-off.md).
