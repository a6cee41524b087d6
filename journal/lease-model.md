# A model of leases and vouching

## The problem

Vouching replaces a holder before its lease expires, so expiry no longer carries the safety argument. The dangerous
histories are a dozen steps long and need particular voters to lapse, answer and vouch again in a particular order, which
a random search may never try. We wanted every state visited, with five voters, inside `go test`.

## The choice

A breadth-first search in plain Go, so that it runs wherever the tests do and its counterexamples are shortest ones. It
shares no code with the store: the store's rules have no off switch, and its types have counters that would make the
states endless.

A literal model, with five logs, twenty streaks and messages in flight, was not tried. These abstractions were chosen
beforehand. Each is argued below, and none is machine-checked except symmetry, which a test compares with a search that
keeps the peers' names.

| Abstraction | Why it hides no violation |
|---|---|
| One holder, n1, is followed in full. A rival that acquires counts as serving for ever. | If n1 can never serve after the next acquisition commits, it overlaps with no later holder. Each later tenure is the same model with other names. |
| Raft is its contract: an election keeps a prefix of the old leader's entries, and its later ones never commit. Who voted is not recorded. | Any majority is allowed, which is more than Raft allows. |
| Terms, sequences and streak IDs are kept only as "the same" or "not". | The protocol only compares them. Elections, restarts and streaks then need no limit. |
| Timers count down in ticks: stasis 1, period 2, lease 3. | Their order is the real one, and no limit on time is needed. This is a bound, not a proof for every ratio. |
| Promises, answers and the holder's word arrive at once, and using them is optional. | A delay only takes choices away. The delays that could matter are steps of their own: a heartbeat handled a tick late, and a late promise when it is timed from its arrival. |
| A bad clock stands still for good. Both may also lose one tick, once. | Any shorter pause or smaller step ends the holder's serving sooner. A peer's pause is a lapse that it does not notice. |
| Peers are sorted. | They differ only in their role in a membership change, which is sorted with them. |

## Sizes

Every feature at once does not fit, so there are several searches. On an AMD EPYC, shared with other work:

| Search | States | |
|---|---|---|
| Nothing optional, one entry in flight | 35,158 | |
| Restarts and drift | 2,901,807 | 18 s: too slow for every run |
| The same, with leases that never expire | 758,533 | kept |
| A peer is replaced | 4,797,720 | 29 s: too slow |
| The same, with leases that never expire | 1,137,338 | kept |
| Restarts, drift and a stopped clock | 10,665,857 | `-large` |
| Restarts, drift and two entries in flight | 11,866,525 | `-large` |
| A split, moves and writes, with two in flight | 3,675,082 | `-large` |
| The same with one in flight, drift and a stopped clock | 8,194,268 | `-large` |
| The same with one in flight, and restarts | 13,902,442 | `-large` |
| A peer is replaced, with two in flight | 28,621,288 | `-large` |
| A peer is replaced, with a split and moves, and no expiry | 6,012,698 | `-large` |

All are safe. The default tests take 14 s on two cores and 210 MB. Three searches were stopped unfinished, at about eleven
minutes and 15 GB between them, and prove nothing: a replacement with restarts; a split, moves and writes with restarts
and drift; and those three with two in flight, drift and a stopped clock.

## What removing rules showed

Of 32 rules, 30 give a counterexample alone.

- **Applying an entry of one's own term first, and the exact compare-and-swap, are each redundant given the other**, in
  the search with nothing optional. Removing both lets a leader wait out an extension that is not the latest. The store
  keeps both.
- **Stasis is needed only against drift.** A successor waits on its monotonic clock, so skew between wall clocks does not
  enter. Both of its counterexamples use the lost tick.
- **Each of the holder's clocks is needed**, and with both stopped there is a counterexample with every rule in place.
  That is the stated limit. Vouching shortens the pause that reaches it from a lease to a period.
- **A heartbeat's two times must come from the same frame.** Its halves may arrive apart, and pairing the later one's
  send with the earlier one's arrival uses up the margin for drift.
- **Taking any later message as the holder's word needs three rules**: stop on seeing a later term, stop before
  resigning, and forget the word at the next acquisition. Reading the store for the second found a range with one voter,
  whose leader cannot step down, and which sent its resignation anyway. It no longer does.

## What is left out

- **The sequence check on writes, and that nothing revives a released lease.** In the model only a holder proposes, and
  Raft puts its entries before its successor's, so no history reaches these checks. They are not shown to be needed.
- **Stale reads have no values.** One needs either two nodes serving, or a holder whose engine lacks an acknowledged
  write. The second is checked, but is little more than the rule that prevents it.
- **The echo that ties an answer to an election** is modelled by its effect: an answer is from after the win, or ignored.
- A read is one instant, so the store's check on both sides of it is not covered. Nor are snapshots, old disks, Raft's
  own safety through a membership change, more than one split or replacement, or liveness.
