# A firewall that forgot its connections twice cost over 2 s

**Found by** an independent test of clients, by a model.

## How it showed

A client redials a silent connection after 0.9 to 1.8 s. When a firewall forgot its connections twice in 20 s, the second loss cost 2.1 to 2.2 s.

## Cause

The wait doubled with every redial, for a minute. That is meant for a long frame on a slow link behind a local proxy, which is just as silent and
would never arrive if it were always cut short. Nothing told the two apart.

## Fix

What follows the redial does. After a firewall, the interrupted calls end with no further silence, and then the doubling is forgotten. After a slow frame
the new connection falls silent too. We first required the answers within 0.9 s, and a second loss still cost 2.9 s in one run. Probably a call was
waiting for another node's redial. Two other designs were not built. Doubling only behind a frame of 64 KiB would never let 50 KiB through at 20 kB/s. Doubling for each
call, and not for the connection, would make every large call start again from the shortest wait.

With two losses 4 s apart, on a crowded machine, the worst wait in nine runs was 1.2 to 1.6 s in frames. Over gRPC it was 1.3 to 1.9 s in eight,
and 2.3 s in one, which we did not trace.

## Test

`TestTheTimeoutGrowsOnlyIfARedialDoesNotBringTheAnswers` in `internal/gateway/router`.
