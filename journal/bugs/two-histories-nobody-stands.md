# After two histories, no replica would both stand and win

**Found by** an independent test of the core, by a model.

## How it showed

After a node's rollback had given ranges two histories, one to three of eight had no lease for a minute, with four sound voters up. Restarting every node cured it.

## Cause

A replica does not campaign while a ping has told it of a committed entry that it lacks. The leader of the longer history pinged the replicas of the shorter, which
ended in a later term. So those never stood, and they refused their votes to the others, whose logs were older by Raft's rule.

## Fix

The ping's term is kept with its index. A log that ends in a later term is not outdated by it. With one history such a log has every entry
that the ping's leader had committed, so nothing changes there, and there is no cost.

## Test

`TestALongerHistoryOfAnEarlierTermDoesNotOutdateALog`. The script that showed it failed 4 of 6 before, and passed 3 of 3 after.
