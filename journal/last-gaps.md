# The last known ways to a loss or a wrong answer

A reading of the code left several ways to a wrong answer that no test had tried. [bugs-found](bugs-found.md) lists those that were real.
Only the costs that have figures were measured, once each, on one core of a shared machine.

## Backups

Each replica's pin is at the same entry, and an export's bytes depend only on its records. So its closing CRC and its size can be compared.

| Option | Verdict |
|---|---|
| Copy each range twice | Doubles the traffic through the command's machine |
| Compare through the range's leader, as the scrub does | That is at another entry than the pin, and says nothing of the bytes that were sent |
| A second node reads its pin, and sends only the checksum | Chosen. It doubles what the nodes read |

## Records with no checksum

| Option | Verdict |
|---|---|
| Rewrite them all while the node opens | The upgrade would wait for all five replicas of every byte to be written |
| Rewrite them through the log | Sends the whole data set between regions again, and needs a new kind of command |
| Compare before every acquisition, for ever | Every failover of an old range would read all of it |
| Compare once, and then add checksums locally | Built first. A record that changed between the two was served, and then given a good checksum |
| The same, and sum what is rewritten | Finds that change, but only after the holder may have served it |
| Add checksums locally, and then compare | Chosen. The comparison finds a change from before the rewriting, and the checksum any after it |

The worry about the last was that a changed value gets a good checksum. That is harmless while its keys stay on the list of those that must match. The
price is that a first acquisition writes the range as well as reading it: for 300,000 records of 200 bytes, 1.4 s of CPU beside the sum's 0.3 s. So
followers start rewriting at once. Sums, pieces and snapshots show each record as if it had its checksum, so replicas need not keep step.

The new order showed that replaying an old entry stored records with no checksum, which could now land behind the rewriting. It gives them one.

The first guess was that a range's `Format1` flag could mark such replicas. The first holder's acquisition clears it on all of them, so
the list is a file.

## Copies that vouch for each other

One peer that was not a copy used to be enough. A peer that was down, or cut off, has seen nothing, and a majority needs no one else to commit.
So unproved copies may not be a majority of any range, and moving three nodes at once takes `--moved`.

The model first checked that with originals that stopped before their copies met anyone, because with both running it found a history that seemed to need a
crash. That was too hopeful. With both running, and with a step that commits an entry on a majority, it finds three:

| History | Rule |
|---|---|
| A leader and a follower commit with a third node, which does not hear the follower. Both are replaced by old copies. The leader's copy never meets the third node, and is never proved, but it accepts the follower's. The simulation shows this on the real store, with two copies of five | An unproved copy witnesses another only once its other peers have witnessed it |
| The same, but the third node accepts the leader's copy before the commit, so that copy writes. The first fix, that a peer must have written, passed with three writes in the model and failed with four | The same |
| An original restarts, and proves a copy before it has written. The copy has then seen nothing of it, and vouches for its old copy | A copy must witness each peer's process |

With both rules, two copies of four have 2,024,584 safe states with four writes, and two of three have 13,311,753 with a restart too. The tests keep smaller bounds that still fail without either rule.

The model loses no witness. A node does if it crashes within a beat of seeing a write. A copy from just before that write then passes, if no other node saw it
either. Closing that would have every leader sync its witness between an acknowledgement and the answer, which is a second sync for each write. No disk
then records that the original went further, so this is the rolled-back disk with every witness out of reach.

## A split that births no longer list

A snapshot lists its range's last splits, so that a node applies a logged one before its log is replaced. Past 256 the node kept only stale keys,
though it might be the right half's third disk. A list that was in a bad block, or that 6117f8f never kept, had the same effect.

| Option | Verdict |
|---|---|
| List every split | A range that keeps splitting at its end would hand each new range the whole list |
| Refuse a split until older ones are settled | One absent node would stop a growing range from splitting |
| Never take silence for proof, and always ask the directory | A split that a new leader overwrote is common enough, and its node would wait for the system ranges |
| Mark a list that may lack some, and ask the directory only then | Chosen. The node keeps its log meanwhile, and no other node waits |

## Every replica's descriptor is bad

`recover` found no copy of such a range, and `--create-empty` would have cleared its keys. All nodes keep these records in a few blocks, so one bad
block on each of five cost many ranges at once.

| Option | Verdict |
|---|---|
| Have `recover` take keys that have no owner | Without the progress it cannot tell which logged writes took effect, so it would lose the last ones |
| Save a spare at each checkpoint, and apply the log again from there | Cheaper, but the keys would be ahead of the progress until then, which sums and snapshots rely on never happening |
| Save a spare in the same commit, in another table | Chosen. No operator is needed. Saving a range's progress, among 6,000 and with its flush, went from 5 to 10 µs of CPU. The effect on a whole request was not measured |

## Recovery

A key group that was damaged in different places in every survivor lost the damaged keys of the chosen copy, and the rebuilt range then overwrote the others.
The plan listed those keys, so it was not silent, but they had a good copy. The command now carries them to the chosen copy first, a piece at a time,
and the next census shows what is left. Rebuilding every survivor with its holes, and letting them salvage, was rejected: a crash between
an install and the note of its holes would have served them as missing keys.

Only the nodes that ran during a recovery barred the lost ones. Once those had all been replaced, intact lost nodes could serve their ranges as they once were. The
bar is now in the list of nodes too. That alone would tell them nothing, since they call only their old peers. So a node whose start waits for silent peers
also asks its `--join` addresses.

A key that is damaged in every copy of the newest moment is still dropped, even if an older copy has some value for it. The plan lists it, and the operator confirms.
