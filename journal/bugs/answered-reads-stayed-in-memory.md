# A gateway kept answered reads in memory

**Found by** trying what had gone wrong for users of similar systems, by a model.

## How it showed

One connection asked a node in east for 2,000 lists of about 4 MB from west, and read every answer at once. The node grew by 4 MB for each answer, and passed 2 GiB
after about 510. Its limit was 1 GiB.

## Cause

The router lists the calls that have backed off for long, so that a result can recall the oldest. The list was trimmed only from its head. While the head slept,
later calls were answered, and each stayed in the list with its response. No budget counts a response that has been sent.

## Fix

There are two rules, and either would have been enough for this case.

- A call leaves the list when its debt changes or it ends. The list is now linked, so that costs no search, and the three places that trimmed it are gone.
- A call gives up its response as it hands it over. The queue of a stream that is behind also points to finished calls, and would have been the next bug of the kind.

Dropping the list altogether also cured the case (194 MiB at the peak), but recall is what keeps long sleepers from starving. It can go once clients keep their backlog behind a window.

## Test

`TestAnAnsweredCallKeepsNoResponseBehindOneThatSleeps` checks both rules. On real nodes the same burst peaked at 188 MiB, in one run.
