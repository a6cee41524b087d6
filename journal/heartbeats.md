# What counts as a heartbeat

## The problem

With expiration leases, a leader whose disk has stalled still answers Raft's pings and even
commits, on its followers' disks. It cannot apply, so it cannot serve, and nobody else may
acquire. A stall detector with a timeout of its own adds that timeout to the wait, and a
second signal that can disagree with the first.

## The choice

There is one signal. A node's frames count only while they echo newer frames of the
receiver's and report a newly finished sync, with applies and reads moving when any are
pending. A crash, a pause, a stalled disk and a cut in either direction then look alike.

The two halves may arrive in different frames. If one frame had to bring both, two nodes
beating at the same rate would now and then waste a beat, and a 500 ms hiccup would come to
700 of the 750 ms allowed.

A frame that nobody waits for does not wake the loop. It is stamped on arrival and read at the
next beat, so an idle node wakes for its own beats only.

A follower acts after 750 ms, but a leader steps down by itself only after 1.5 s. If followers
can replace it they already have. If they cannot, because every disk hiccupped at once, stepping
down would turn that into thousands of elections.

## What was wrong

**A link can be alive and useless.** An echo counted for up to 1,050 ms, so that the frames held
up by a 500 ms hiccup would count. But vouching needs a round trip under about 400 ms. On a link
of 100 KB/s a holder stayed healthy, led, and served nothing for 5.75 s. Shortening the echo's life
would have made hiccups into failovers, and calling the peer silent would have stopped a lagging
replica on a slow link from ever catching up. So there is a third condition, *distant*: after 1 s
with no usable round trip a peer still gets entries, and loses its leases.

**A stalled leader defended itself.** It answered each pre-vote with a ping, which turned the
candidate back into a follower. A stalled disk took 2.5 to 3.7 s where a crash took 1.4 s. It now
pings only while it can serve.

**A deaf leader spoiled elections.** It hears nothing but still sends, and one append ended a campaign or
left the candidate's log too short. Those ranges took 1.6 to 1.8 s. A follower that is in an election now
ignores a leader whose heartbeats have stopped.

**A wall clock that jumps forward ends every lease on the node**, as far as the holder can tell,
and renewals were timed on the monotonic clock alone. On real machines a step of three hours cost
2.7 s. A jump now renews everything at once.
