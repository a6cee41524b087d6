# A region's return at full load can overload the cluster for minutes

**Found by** the fault suite. It is open. [Several of its causes have been traced and fixed](../returns.md). [A later trace](lateness-undoes-leases.md) names the loop that keeps it going. Its fixes spare clusters that have some CPU left, and it says what remains.

## How it showed

`TestRegionReturnsAtFullLoadToNewClients` puts five nodes on two cores, at half of the capacity that they have just shown. No run gave a wrong answer.

| Requests a second | The rest of the machine | Leases home | Leases lost | Failed requests |
|---|---|---|---|---|
| 1,953 | Busy, also while capacity was measured | 8 s | 0 | 0 |
| 5,960 | One other small cluster | 31 s | 0 | 24,565 |
| 5,960 to 6,500, four runs | The other three runs | 68 s to not within 118 s | 618 to 1,260, in the three that counted them | About 200,000 in each of those |

In the second run service was normal until the heal. The first requests to fail had waited at west's only node, and service took 63 s to be normal again. The last four were
already overloaded while the region was away, so they show what the bug can break and not how often.

## What is known

Capacity is measured before the nodes flush or compact, so half of it may leave nothing for catching up. [Slowing compactions](../slow-bystanders.md#slowing-compactions-did-not-help)
did not help. With those fixes one run lost no lease and failed no request, and had its leases home in 6.5 s. Eighteen nodes on four cores still fail requests.

## A sudden load

Three runs of 0.3 failed with no return. They are listed under this mark because they share its signs, which are full cores, new clients and no recovery while the load lasts. **That they share its cause is a guess.** None was traced, and none can be repeated on one machine.

| Run | Result |
|---|---|
| [1,000 nodes on 720 cores](../ninety-machines.md#two-core-machines-and-a-thousand-nodes) | Nine tenths of the leases were lost or away within 5 s, and 89% of requests failed |
| Ninety two-core machines, on the same page | 1% of requests failed, and 42,000 leases moved in 45 s. It did not collapse |
| [10,000 clients that started together](../prefetching.md#10000-clients) | 71% of requests failed in one run of three |

A model tried a small form of them. Five nodes with 6,000 ranges shared two cores with the generator, and each row is one run of 20 or 25 s with new clients and a timeout of 10 s. No answer was wrong.

| Release | Clients | Requests a second | Failed | Leases acquired |
|---|---|---|---|---|
| 0.4 | 1 | 8,000 | 0 | 0 |
| 0.4 | 200 | 3,000 | 0 | 0 |
| 0.4 | 200 | 8,000 | 121,977 in 25 s | 0 |
| 0.4 | 200 | 20,000 | 439,087 in 25 s | 0 |
| 0.3 | 200 | 8,000 | 62,169 in 20 s | 0 |

So the loss of leases did not show at this size in either release, and these runs say nothing of whether 0.4 has cured it. The failures did show, as a plain overload. A server's core answered 5,400 requests a second from one client, and 2,300 from 200, whose requests share few frames.
At 8,000 a second the cluster went on answering about 3,500, and the rest waited until their timeouts. That may be all that happened to the 10,000 clients on a host that withheld CPU.

## Test

The test runs unchanged. Its limits on lost leases, failed requests, the time to go home and the time to normal service are marked as expected to fail. A wrong
answer, an audit that does not finish, a final error and a slow failover still fail it. So do leases that are not home in two minutes, more than five lost leases for each range,
and service that does not become normal within a minute at a quarter of the rate.
