# Fetching entries without a leader

## The problem

With some links cut, [the only replica that reached a quorum could have the shorter log](bugs/bridge-with-the-shorter-log.md), and no lease returned. Earlier bugs with partial cuts had each been fixed for their own pattern. The aim here was one rule, and a test of every pattern.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Forward Raft's messages through a third node | A lease also needs heartbeats and promises, which are timed on direct links |
| Vote for a shorter log if the extra entries have not committed | A voter cannot know that |
| Repeat the relay of a failed leader's last entries | It only extends a log within one term, and only from memory |
| Let replicas with no leader level their logs | Chosen |

## The rule

A voter that has no leader and cannot campaign sends the end of its log to each voter that it hears. Whichever has the older log is sent the rest, from memory, from the disk or as a snapshot. A node that has no replica is sent one.

Any log is a prefix of the one that the leader of its last term had. So the entries are given to Raft as a late append from that leader, and the acknowledgement is dropped. They pass the same checks for another history as any append.
Raft would refuse such an append from a term that the replica has left. Taking it is safe, since nothing is acknowledged. But if it replaces entries, a leader of the present term may believe that they are still there, so the replica also moves on to the next term.

## How it was checked

The simulation plays every set of cuts among five replicas, with each having stayed up, fallen behind, restarted or rebooted. Of those 1,048,576 patterns, 9,324 differ by more than numbering and have a replica that reaches a quorum. Each must regain every lease within the promised time.
The seed decides which machine takes which place, and whether a cut is one way. All passed with the first seed, and CI plays one pattern in 11.

`proofmodel` has the step too. It found no violation in 2.8 million states with a supply, a rollback and two campaigns.

## What failed

- **Fetching with every second campaign.** With one slow disk, three of six seeds then missed 10 s. A voter that can campaign needs no help, so now those that cannot start the exchange, and a candidate only after four failures.
- **Taking entries during an election.** The script of split votes failed 6 of 16 seeds, against none before. A replica that has just backed a candidate now ignores supplies.
- **Thinking that logs were the whole problem.** The patterns also showed a leader deposed by a rival that its follower could not hear. The follower saw a healthy node, and backed nobody until the lease had lapsed, which passed the 10 s. It now learns from that leader's fetch, or from its answer to a doubt.

## Limits

Release 0.3 does not know these messages, so they wait for `upgrade finalize`. A range with no majority sends a few small messages every 1.5 s, where it used to be silent.

## Replicas that reach no majority

Once their logs are level, replicas that reach no majority send nothing until a link changes. One that is offered a lease declines it, and is offered none until it reaches a majority.
