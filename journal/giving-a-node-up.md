# When `recover` may give a node up

## The problem

A recovery discards whatever only the lost nodes had, so it must never take a running node for lost. 0.2 decided that from the way in which its call failed, and four fixes had each added a case:
a [paused process](bugs/recover-gave-up-a-paused-node.md), [one that answers with an error](bugs/recover-gave-up-running-nodes.md), a TLS error in the failure's text, and then [a handshake of its own](bugs/hang-up-taken-for-dead.md).
Whatever still only hung up was taken for a proxy in front of a dead machine.

A node at its limit on connections does just that. With 256 open files and 120 idle clients, the plan advised giving it up while another survivor was still exchanging frames with it. Four runs of six then served the old value, and `status --check` passed.

## Options

| Option | Result |
|---|---|
| Sort hang-ups further, for example by having a full node say one word before it closes | A node that has no file descriptor left cannot accept at all, and 0.2's nodes would not say it. It is a fifth case of the same guess |
| Refuse whenever the address accepts a connection | Covers the full node. Misses a node that the command's machine cannot reach and its peers can, such as one behind a firewall or with a full accept queue |
| Refuse whenever a survivor hears the node | Covers that one. Misses a node that is paused or loading, which nobody hears |
| **Both** | Chosen. Each covers what the other misses, and neither reads an error's text |

## The rule

A node is given up only if no survivor has had a frame from it for 10 seconds, and its address accepts no connection. A process that lists its copies is judged by what it says, so an empty directory at the address is no obstacle.

The 10 seconds are 100 beats, and 13 times the silence after which a node's leases fail over. The command waits them out once and looks again, since an operator or a script often runs it right after stopping the machines.

## Costs

- A proxy for a dead machine must be stopped first, and so must any other program that has taken a former node's address. 0.2 excused such a program at a decommissioned node's address if it answered with an error, and not if it [said nothing](bugs/mute-service-blocks-recover.md). Nothing records that a decommission has finished, so the excuse was a guess too.
- A recovery right after the loss takes up to 10 seconds longer.
- A survivor that runs 0.2 does not report whom it hears. The rule about the address still holds.

## Tests

In `internal/ops/recovery`: `TestAProcessThatOnlyHangsUpIsNotTakenForLost`, which was expected to fail in 0.2, `TestANodeThatASurvivorHearsIsNotGivenUp` and `TestAPlanWaitsForANodeThatHasJustStopped`.
