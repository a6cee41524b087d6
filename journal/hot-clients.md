# Why one client's backlog drained slowly

## The problem

On 90 machines, a region was cut off. The client of its hottest merchant, at 9,000 requests a second, was 3 s behind at once and 9 s behind by the heal. Another hot
merchant's client fell 10 s behind while its holder had 0.4 to 1 core idle. The backlogs took 20 s to drain.

That run had no [log of slow requests](slow-log.md), so the limits below were found by arithmetic, and it is not known which bound the most.

| Limit | Arithmetic | Change |
|---|---|---|
| Lists stopped sharing reads after a second | 900 lists a second of about 50 KB, and up to 333 shared reads of 75 KB, are the 60 to 68 MB a second that [one connection carried](busy-lists.md). So a backlog of a second kept itself alive | The second read is shared too. A read gathers lists for 3 ms longer for every eight in flight |
| Posts that were replicating used up the spare window | At 3,300 posts a second and 160 ms, 512 are in flight. Each of 24 clients then had a spare window of 21, though nothing was queued. A client that had just arrived had to grow from that | Only requests that the last 200 ms of answers do not cover use it up |
| Distance used up the earned window | A window grows at 1/latency less 1/200 ms. From 75 ms away, with a fifth of the requests taking 300 ms more, it needs 0.3 s to double | A client adds the answers of one round trip, which it times by its samples of the node's clock |
| The node refused beyond 1.25 times the earned window | A distant client's requests all arrive during a hiccup | Twice the window |

Two suspects were left alone. Raft's 4 MiB in flight carry 5,000 posts a second for about 550 ms, and a client's 4 MiB of writes carry them for about 400 ms. The log shows
the second binding only on overloaded machines.

## The wrong guess

The first version offered the whole spare window whenever the node's answers covered its open requests. On paper a flood then settles where it did before. It does not:
40 clients with backlogs each took 512 before hearing that the others had, and refusals counted as answers.

| A flood from 120 clients, one run each | Goodput | Refusals | Steady requests failed |
|---|---|---|---|
| Before | 81% | 76,944 | 14,067 |
| The first version | 47% | 640,440 | 83,648 |
| With the old rule for 2 s after any request has queued for 100 ms | 84% | 47,773 | 0 |

The last two rows also have [flow control](flow-control.md).

## Results

One client sent 25,000 `day` requests a second for one merchant, with TLS, and was stopped for 1 s. Five nodes and the client shared six cores of a noisy virtual machine.
The table has the time from when it went on until waits were under 400 ms again, to the nearest half second, in three runs. The later build also has other work,
of which sharing a client's identical reads matters most.

| Round trip | Before | After |
|---|---|---|
| None | 3, 1, 1 s | 0.5, 1, 1 s |
| 30 ms | 2.5, 2, 1.5 s | 1.5, 2.5, 1 s |
| 75 ms | 1.5, 1.5, 1 s | 1.5, 1.5, 1 s |

**That shows no clear gain.** Both builds held the rate and failed nothing. A lone client on loopback meets neither a narrow connection nor rivals for the spare window.
Both had waits of 0.2 to 1.5 s a few seconds later, which were not traced.

The next run on 90 machines had these changes and many others. The cut's worst wait was 1.7 s, and waits were under 1 s from the next second. Two kinds of long wait were left,
and the log explained both. One was a hot lease that moved three times in 4 s. The other was a holder out of CPU at 800,000 requests a second.

One weakness is known. After a long queue, a client's spare window is an equal share among all that have any request open. If its requests then take longer than
200 ms plus its round trip, its rate stops growing although nothing is queued. Sharing only among the clients that have a backlog was not tried.
By the code, a queue has that effect for only 2 s. After that it is the window's usual limit on slow answers, which `TestANodeThatAnswersPromptlyOffersAllOfTheSpareWindow` shows, and it ends when they do.
`TestALongQueueNarrowsTheSpareWindowOnlyForAWhile` confirms the 2 s. So the queue's effect is a passing limit on speed, and has no mark.
