# A firewall that forgot its connections twice cost over 2 s

**Found by** an independent test of clients, by a model.

## How it showed

A client redials a silent connection after 0.9 to 1.8 s. When a firewall forgot its connections twice in 20 s, the second loss cost 2.1 to 2.2 s.

## Cause

The wait doubled with every redial, for a minute. That is meant for a long frame on a slow link behind a local proxy, which is just as silent and
would never arrive if it were always cut short. Nothing told the two apart.

## Fix

What follows the redial does. After a firewall, the interrupted calls are answered at once, and then the doubling is forgotten. After a slow frame
they are not. Two other designs were not built. Doubling only behind a frame of 64 KiB would never let 50 KiB through at 20 kB/s. Doubling for each
call, and not for the connection, would make every large call start again from the shortest wait.

## Test

`TestPatienceGrowsOnlyIfARedialDoesNotBringTheAnswers` in `internal/gateway/router`, and `TestClientsRedialSilentConnections` in `test/faults`.
