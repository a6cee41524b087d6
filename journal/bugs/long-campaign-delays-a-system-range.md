# A system range waited out the backoff of its only possible successor

**Found by** an independent test of cut links, by a model.

## How it showed

One replica of five is cut from the holder. The other three are cut from each other, and reach both. Some seconds later the holder dies, so only that one replica has a majority.
A system range then took up to 4.4 s, against a limit of 3 s. It was late in 9 of 28 trials on real processes, and in 8 of 40 seeds of the simulation.

## Cause

There were two.

1. The replica had heard no leader, and had campaigned in vain while the holder lived. Its backoff had grown to between 3.2 and 4.8 s.
2. Its log was behind, so the voters refused its pre-vote. It fetched their entries and campaigned again at once. The far voters' refusals of the first pre-vote then arrived.
   Raft counts only a voter's first answer, and a refusal does not say which log it refused. So the second campaign was lost although every voter granted it, and another backoff followed.

## Fix

A system range's backoff now always stops at 1.2 s. It had done so only while the range awaited proof. And Raft is not given a refused pre-vote unless that brings a later term.
To Raft this is a lost message. It used a refusal only to stop being a candidate, and the keeper decides when to campaign anyway.

## What failed

The first fix alone passed all 40 seeds with near regions. On real processes with round trips of up to 390 ms, at least 4 of 10 trials were still late.

We then had the replica campaign at once when the voters' first `Fetch` showed that they had lost their leader. That made it worse, from 4 late seeds of 40 to 10, because more campaigns began with a short log.
A trace of one showed the second cause. With that fixed, the early campaign gained nothing, and was taken out.

## Cost

A system range's replica that cannot win asks for pre-votes about once a second, where it came to ask every 4 s.

## Test

`TestTheOnlySuccessorTakesASystemRangeInTimeThoughItHasLongCampaigned` in the simulation. The worst of 80 seeds is now 2.3 s. The independent test's script, at 390 ms, took at most 2.5 s in ten trials.
