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

## Test

The test runs unchanged. Its limits on lost leases, failed requests, the time to go home and the time to normal service are marked as expected to fail. A wrong
answer, an audit that does not finish, a final error and a slow failover still fail it. So do leases that are not home in two minutes, more than five lost leases for each range,
and service that does not become normal within a minute at a quarter of the rate.
