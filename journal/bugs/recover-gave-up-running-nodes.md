# `recover` gave up nodes that were serving, if their answer was an error

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three nodes of five still ran 6117f8f, or already had another authority's certificates. `recover`, run at the other two, called them silent and advised `--lost`. Every range
then had two holders, and in the end the writes of the true majority were gone.

**Cause.** Only a process that was slow or paused counted as present. Any other error was a silence.

**Fix.** An error from a server, or a failed TLS handshake, is an obstacle that no `--lost` gets round. An address whose nodes have all left is exempt.

**Left.** It had two holes: [leaving nodes](recover-gave-up-refusing-leavers.md), and [nodes that hang up](hang-up-taken-for-dead.md).

**Cost.** Another program that answers at a lost node's address must be stopped, or made unreachable from the command's machine.

**Test.** `TestAProcessThatAnswersWithAnErrorIsNotTakenForLost` and `TestAProcessWithAnotherAuthoritysCertificateIsNotTakenForLost` in `internal/ops/recovery`. In both of the finder's cases the command now refuses, and no write is lost.
