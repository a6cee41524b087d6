# A lease was offered every six seconds to a replica that could not take it

**Found by** an independent check of clients' recorded requests, by a model, which once saw leases go back and forth across a partial cut. A search of the simulation found the cause. Meanwhile an independent test of cut links, by a model, found it on real processes: half of a region's leases were still away after 75 s.

## How it showed

We cut up to seven random links among five, six or nine nodes, waited 40 s, and counted the changes of lease in the next 40 s. In 4 of 150 patterns they never ended.
Each affected range stopped serving for 0.5 to 0.8 s in every 6 s, for as long as the links stayed down. No answer was wrong, and no gap reached a time limit, so no earlier check had noticed.

## Cause

A holder judges a target by its own link to it. A replica at home that reaches only the holder looks fit, and is caught up. The holder released the lease to it. The target heard no majority, and rightly did not stand,
but it said nothing. The holder took the lease back after half a second, and tried again after [its pause of 5 s](lease-sent-again-to-a-loser.md). That target holds no leases, so it was also chosen ahead of a sound node of its region.

## Fix

A follower that has refused a move answers its leader's appends with `Decline`, for as long as it would refuse another. The leader passes it over for the length of a lease, and each renewal prompts another `Decline` before then.
So a cut costs each range one failed move for each such replica. Nothing has to be withdrawn, and a lost message costs one more failed move. Release 0.3 cannot read the message, so it is sent only once the upgrade is final.

| Not chosen | Why |
|---|---|
| A pause that doubles | Leases must be home in 60 s, so the range would still stop twice a minute |
| The node says that it is unwilling | That holds for all its ranges, and most of them may have a majority |
| Asking the target before every move | Every move would take a round trip more, for a rare case |
| Declining before any offer | Followers would send more messages whenever heartbeats were late, which is when a cluster can least afford them |

## Cost

After the links heal, the leases can go home up to 8 s later.

## Test

`TestLeasesComeToRestWhileLinksStayCut` in the simulation fails without the fix. With it, the four patterns and 500 fresh ones came to rest. The independent test's script had every lease home in 9 s.

## What remains

No replica declines a lease until the upgrade to 0.4 is final. That is `futile-offers-before-finalizing`, which `TestLeasesComeToRestWhileLinksStayCutDuringAnUpgrade` shows. It fails outright unless the leases go home once the links have healed.
