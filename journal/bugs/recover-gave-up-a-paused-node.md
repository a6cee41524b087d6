# `recover` advised giving up a node that was only paused

**Found by** a model, which followed up a suspicion on node processes.

**How it showed.** Nodes 1 to 3 acknowledged a put. Two died, and the third got SIGSTOP. The plan advised `--lost 1,2,3 --confirm`. That succeeded, and the key was gone.
The plan also printed that advice for a node that was loading, and left out a waiting node that had stopped, though `--confirm` then refused. A node that waited for a new ID
was said not to answer, and to be worth bringing back.

**Cause.** A process counted as present only if a call reached it, and a paused one never completes the handshake. The plan's last line took no account of the refusals.

**Fix.** When a call finds no connection, the command makes one of its own. If that is accepted and ignored, a process is there. If it is answered, the node may have woken
since, and is asked again. Either way no `--lost` gets past a process that has yet to list its copies, and the plan says so in place of its advice.
A node that waits for an ID is to be named and left running.

**Still so.** A node that has exited, or cannot be reached, looks the same as one whose disk is gone.

**Cost.** Each census takes up to 1 s more if a machine drops packets, and 2 s if a proxy answers for one. A proxy that accepts and then hangs must be stopped first.

**Test.** `TestAPausedProcessIsNotTakenForLost` and `TestOnlyANodeThatCannotBeWaitedForIsAdvisedAsLost` in `internal/ops/recovery`, and
`TestAPlanAdvisesNoLostNodesWhileOneMayYetAnswer` in `internal/cli`.
