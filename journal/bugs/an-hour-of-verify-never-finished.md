# An hour of `verify` once never finished its check of the money

**Found by** a run of `verify --duration 1h`. After 55 minutes its nodes reported a nearly full disk, and the check did not end.

## What was looked for

A leak of disk, a hang and a loss. The hour was run again at 4366f44, with seed 7 and the default sizes, on five cores that other work shared.

It finished in 3,652 s, after 142 rounds. All 1,184,727 posts of 22,500 merchants reconciled, and no answer was wrong or write lost. The lab's directory grew from
2 GB to between 11 and 13 GB, with nodes of 0.8 to 2.0 GB each. That includes directories that faults had set aside.

## Cause

Not proved. The hang did not come back. A machine with less than about 15 GB free would fill during such an hour, and its nodes would then say what those did.
Nobody has accounted for the 13 GB byte by byte, so a slow leak is not ruled out.

## What else it showed

One promise was broken, once: after all nine nodes lost power, a system range had no lease for 3.10 s, against 3 s, at a load average of 61. It has not been repeated, or traced.
