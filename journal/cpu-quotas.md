# A CPU quota is the node's capacity

## The problem

A node took idle cores for spare ones, and trusted Go to fit its threads to a quota. Go rounds a quota up to two threads at least, and ignores parent groups. A throttled node leaves cores idle, so the more it was throttled the more capacity it stated.

## The fix

Package `cgroup` reads the lowest quota of the process's groups, in both versions of the interface. Spare CPU is at most what the quota leaves, less the share of periods in which the group was throttled, since other processes may share it.
The files are read off the loop, a reading late, because the kernel can make that wait for a lock. The number of threads follows the same quota, every 5 s.

## Results

Six nodes served 2,500 requests a second, and one was given a quota of 40% of what it used. These are three alternating runs on a quiet machine, with version 1 of control groups. Version 2 is tested only with fake files.

| What | Before | After |
|---|---|---|
| Its stated capacity, from about 23,000 | Up to 58,000 to 65,000 | 2,500 within 15 s |
| The p99, from 15 to 45 s after | 1,998, 2,274 and 1,468 ms | 61, 293 and 65 ms |
| The worst wait then | 2,882, 3,548 and 2,562 ms | 209, 884 and 277 ms |

## What is left

In the second run the node kept 15 of its 16 leases. It stated `health.LeastCapacity`, which was twice its load. [That floor has since gone](bugs/a-quota-left-a-false-capacity.md) for such a node, and the runs should be repeated.
The leases also take 15 to 20 s to leave.

## Two other mismatches

- The S3 library renews the credentials of single sign-on with the bucket's client, whose check of answers refused the portal's JSON. Each source of credentials now keeps its own client.
- One header listed every node's address, and about 200 fill the 8 kB that gRPC means to allow. They now come in sorted pages of 3 kB, and a command asks for more only if the first leaves its majority in doubt. A command of 0.4 sees only the first page.
