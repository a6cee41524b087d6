# Archiving in a loop starved distant posts

**Found by** independent tests of the client and of a record of requests, by models.

## How it showed

A job called `Archive` in a loop in a merchant's home region. At 6117f8f every post from a client 75 ms away failed, since the
archive had "moved 8 times". With rounds in place of the mark, that case passed, and the bug looked fixed. It was only narrower:
from 150 ms away, 20 posts of 20 failed on a healthy cluster, beside 442 calls of `Archive`.

## Cause

A post looks in the archive, and then writes on condition that no later round has been purged. That takes two round trips. A
sweep paused before each purge, but `Archive` did not, so a round could be over in less time than that. Each attempt then lost.

## Fix

Every round pauses for 300 ms before its purge, whoever began it. A post that has just learned of one round now has a whole
pause, and the next round's writes, in which to finish. From 150 ms away, 20 posts of 20 then succeeded, in 0.37 s each. The post's condition is unchanged, since loosening it would let a post apply twice.

## Cost

`Archive` takes 300 ms longer for each 100,000 IDs or part of that. A client so far away that two round trips outlast a round can
still be turned away, with an error that says to try again. Two unit tests race many rounds against posts, so they set the pause to zero and
stay as harsh as they were.

## Test

`TestADistantPosterIsNotStarvedByArchivingInALoop` in `ledger`.
