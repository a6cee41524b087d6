# Key groups take turns in the client

## The problem

Past twice the customer's load, a hot merchant's client timed out for everybody. The router kept [one backlog](windows.md) for each node, oldest first, so other merchants on that
node and the hot one's own balances waited behind its posts. With 100,000 calls waiting, `Router.sweep` was also 11% of the client's profile.

## What was chosen

| Part | Choice | What lost |
|---|---|---|
| Turns | A *flow* is a key group's reads or its writes. Each is a heap by age, so a retry keeps its place, and the flows form a ring. Keys that are groups by themselves count by range | The prototype numbered turns in one heap. It could not say how long a flow was, or move one, and it left ended calls behind for each sweep to find |
| Early refusal | A new call is refused if its flow has half of the router's calls, or has been watched for half of the call's time and is too slow to reach it | The rate of the last 200 ms falls to nothing in every failover, and would refuse calls that have 15 s left |
| Waiting | A held call leaves the sweep for a heap. It is looked at after half of its age, at its deadline, and at least once a second. A suspect node or a moved lease wakes all that it concerns | Looking only at each flow's first call costs as much as before when traffic is flat, since each call is then a flow. With no looks at all, `Start` would need a goroutine or a callback to notice a cancelled context |
| A window that follows a write's time | Not built | The client cannot tell a write's time from its queue. In a backlog every write has queued for the window's time, so the window would grow to its cap. The node must measure it |

## What it gained

`BenchmarkSweepOfABacklog` times a second's sweeps with 100,000 calls waiting. In three alternating runs they took 202, 219 and 239 ms before, and 36, 42 and 37 ms after. That is not yet nothing.

The prototype's turns cut other merchants' p99 from between 2.4 and 4.2 s to about 0.8. That was not measured again: in the one attempt, 20,000 requests a second for one merchant built no backlog even on 0.4.
