# A leader that is deposed with no rival

## The problem

Just after a node's return, a few requests waited 580 to 740 ms, against a target of 400 ms. It happened in about one trial of 20.
The standing guess was that leases went home too early.

## Finding it

A scratch client printed the attempts of each slow request. Every one had gone to the node that took over, 35 to 210 ms after the heal, and that same
node answered it. So nothing had gone home. A scratch store showed that those trials had over a hundred long gaps at the failure itself, as failed moves would leave.

The target of a move campaigns with no pre-vote, so it was a term ahead. The holder called the move off, and went on in the old term. On its return, the
target's first reply deposed the holder. Every replica then held back for 400 ms, to let an election finish that nobody could win.
A unit test with a muted target gave a gap of 480 ms.

## Options

| Option | Outcome |
|---|---|
| Calling off a move starts a new term | Not built. Every failed move would cost an election, and moves fail most under overload |
| The deposed leader tells its followers, as when it resigns | Not built. It is the best candidate itself, since it need not wait its own lease out |
| The holder campaigns at once, if the message came from the failed move's target | The gap fell below 200 ms. But that replica may catch up and later stand in earnest. The holder then stood against it, and a gap of 60 ms became 650 ms |
| The same, while the target lacks the acquisition that ended the move (aa12c88) | Both tests passed. Simulation seed 2558 then failed, as below |
| Any leader campaigns at once, unless it is handing over, or is deposed by a request for votes that could win (9097789) | Chosen |

Seed 2558 had no move in it. A new leader was deposed by the reply of a replica whose own campaign had been cut off. Three followers never heard of
the later term. Their leader's node was healthy, so they refused every other candidate until the lease in their logs had lapsed, and a
system range had none for 3 s. That could always happen, and the change had only given the seed another schedule. Followers do heed
their own leader's pre-vote, so the general rule ends it, with less code than the narrow one.

A leader may still stand against a real candidate, if it missed the request for votes and hears a voter's reply before the winner's first
entry arrives. That costs one more election.

## Results

`test/bench/failover --parts loaded --rate 40000`, 12 trials of each of nine kinds, with old and new in turn.

| | 5402bdf | 9097789 |
|---|---|---|
| Worst wait after one node's return | 683 ms | 312 ms |
| After a region's | 414 ms | 398 ms |
| Runs of four trials with a wait over 400 ms after a return, of 27 | 5 | 0 |
| Worst wait when one node failed | 1.43 s | 1.37 s |

Seeds 1 to 20,004 then passed. The slowest system range among them took 2.96 s of its 3 s, so rarer schedules may well miss the limit.

## A move across a bridge

The independent check once saw [a range with no lease for 17 s](independent-check.md#a-dead-node-and-a-partial-cut), with one node dead, another
cut off from most peers, and a move under way. No node logged a lasting gap. The first guess, that a split's right half waits out its parent's
lease a second time, was wrong: it starts released. Random seeds had not shown it, since they apply the time limits only after faults ease.

Twelve scripts of that scene, with leases, replicas and splits being moved as it began, failed in seven within 100 seeds.

| Cause | Fix (8f115e8) | Failures left, in 12 scripts of 300 seeds |
|---|---|---|
| A target that the holder could hear, and most voters could not, deposed the holder and lost. An outgoing holder won again, forgot the failed move with its term, and repeated it. Each lease ended in the turn that began it, so the gaps closed and **the range was never served** | A target that hears no majority ignores the handover | At least 14, all of system ranges |
| A leader with no majority looked again only after 0.5 or 1.5 s, and so resigned late. Until then the one follower that heard it backed nobody else | A system range's leader looks on each beat | 2 |
| An outgoing replica that had just recovered a lease gave it away unserved, to such a target | It serves for 200 ms first, as before going home | 0 |

Putting the old holder first among the candidates after a handover changed nothing, and was dropped. `bug_move_across_a_bridge` is one of the
twelve. It failed with its twelfth seed, and on later code [with none of 510](bugs/tests-that-missed-their-bugs.md).
