# Any client could stop a range by inventing a recovery epoch

**How it showed.** It was a stated limit of [recovery epochs](../recovery-epochs.md), and never released. One read that named the present time in microseconds as its epoch fenced the range's
replicas until an operator ran `recover`. With rights by prefix that could not stand: a client that may read one key could stop its neighbours' payments.

**The cause.** A client may be the only link between a history that a recovery overlooked and the one that replaced it, so the old replica took its word.

| Option | Why not, or why |
|---|---|
| Refuse only that request | The old majority goes on serving its other clients, although it has met the new epoch |
| Ask a peer whether the epoch is real | No peer knows, in exactly the case that matters |
| Have the client name a node to ask | That node may be down or out of reach, and a client could make a node dial any address |
| Believe only admins | The programs that use both sides are clients |
| A secret that all nodes share | There is none, and a cluster upgraded from 0.2 would have to agree on one before its first recovery |
| **The node that tells a client of an epoch signs it with its TLS key** | The old side verifies it against the authority, with no other node in reach |

**The fix.** A bare epoch gets `CODE_OLDER_EPOCH` and changes nothing, not even the routes of a node that passed it on. The client then sends the sealed span to the same node, whose gateway verifies it.
The seal carries a certificate, so it is sent only after such a refusal. A client that learned an epoch from a descriptor asks for its seal with its next request. A client of 0.2 is told the epoch in every
response, so a stream gets only 64 seals until it has named an epoch. Without TLS the seal is a checksum, since every caller may run `recover` anyway.

**What is weaker.** A client that has seen an epoch only in a descriptor, or only through `KV.Do`, has no seal. It still takes no answer from the old history, but does not stop it.
To stop it would take the client's bare word, which is this bug. The Go client asks for the seal with its next request, so it lacks one only if no node of the new history answers again.
The guarantees assume that such an overlooked majority is not running. `TestAClientProvesItsEpochToAReplicaInAnOlderOne` and its neighbour in `client` show both halves.

**The tests.** `TestAnInventedRecoveryEpochStopsNoRange` sends invented epochs and forged seals to five nodes with TLS. `TestAClientThatHasSeenARecoveryStopsTheMajorityThatItOverlooked` kills the survivors before the
overlooked nodes return, so that only the client can stop them.

**The open half** is `overlooked-majority-serves-on`. `TestAClientThatKnowsAnEpochOnlyFromADescriptorRefusesAnOlderReplicaAndCannotStopIt` shows that such a client has no proof to send. It fails outright if the client does not name its epoch.
A majority that meets nobody from the new history cannot know of it at all, so no fix is possible for that. Sealing the epoch in each descriptor would close the rest, at a few hundred bytes for each route, and was not built.
