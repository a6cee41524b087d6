# `recover` took a node that refused its certificate for dead

**Found by** an independent test of [an earlier fix](recover-gave-up-running-nodes.md), by a model. 0.2 fixed it in part, as below. 0.3 replaced all of this with [one stricter rule](../giving-a-node-up.md).

**How it showed.** During a change of authority, with 16 commands running at once, about one plan in eight advised giving up a running node. Following that advice lost a write.

**Cause.** In TLS 1.3 a server refuses a caller's certificate after the caller's handshake has ended, so the caller may see only a broken pipe. The command looked for TLS in the error's text.

**Fix.** It now makes a handshake of its own. A server that shows a certificate, sends an alert or takes its time is there. That also protects a node with TLS from a command that has none.
It costs one connection for each address that hangs up.

**What failed.** At first the node reset that handshake too. The guess was that 16 commands were too many for it, but two did the same. It had no majority, and was turning away
callers that did not insist. So the handshake now insists, and none of 336 plans gave that advice.

**What is left.** From reading, a node that is past its limits on connections hangs up on everyone. A proxy for a dead machine does just the same, so counting every hang-up as a node
would leave a cluster behind such proxies with no way to recover.

**Tests.** `TestAProcessWithTLSThatHangsUpIsNotTakenForLost` in `internal/ops/recovery`. `TestAProcessThatOnlyHangsUpIsNotTakenForLost` failed until 0.3.
