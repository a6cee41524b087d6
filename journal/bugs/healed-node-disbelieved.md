# `verify` disbelieved a node that had been healed

One run in about fifty reported that a range had had no lease for 15 s, although no request had waited over 1.3 s. The round had paused
one node and slowed another's link. The first guess was that peers kept handing leases to the second, which refused them.

The timeline showed otherwise. The number of ranges with no lease was always the number that the first node listed. `verify` does not count
a disabled node's leases as a recovery, and it went on discounting them until every lease was home. The paused node had its leases back 2 s
after the heal, while the clogged one rightly took none for 15 s.

A victim is now believed from the moment when every node is ready again. Recovery without the victims is still awaited, and timed, before the heal.
