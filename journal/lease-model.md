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

## The question on the vote, and a frozen holder

When [takeover on expiry went](second-clock.md), the model lost its lease timers, and with them five rules about timing a
lease. The tables above are from before that. It gained a rival that stands before it wins and may lose, voters that name
the range, and receipts: five rules in place of "ask after winning".

The first version gave each voter a timer for its answer, and did not finish even its smallest search in 40 s. A voter now
takes the question in the step in which its answer comes due. Taking it sooner would only put the name in more promises,
which gives the holder less, so this hides no violation. Questions still multiply the states by five to seven, so the
default searches have them only with two entries in flight, and `-large` combines them with the rest. Without them, the
three searches that never had expiry have exactly as many states as before.

One counterexample on the way was the model's own mistake: it dropped the names when the rival acquired, and the voter's
streak then counted again. That is what the store would do if a name ended with the election and not with a receipt.

Stamps are a second model, with one voter and one read, because their state multiplies with everything else and the first
model already shows that the two majorities share a voter. It keeps two heartbeats. With one it was ten times smaller, and
wrongly found that a short promise may end a longer one.

## What is left out

- **The sequence check on writes, and that nothing revives a released lease.** In the model only a holder proposes, and
  Raft puts its entries before its successor's, so no history reaches these checks. They are not shown to be needed.
- **Stale reads have no values.** One needs either two nodes serving, or a holder whose engine lacks an acknowledged
  write. The second is checked, but is little more than the rule that prevents it.
- **The term and the asker on an answer** are modelled by their effect: answers are forgotten when a campaign ends.
- **Serial numbers on names, and the limit on them**, are left to a property test in `support`, which reorders and repeats promises and receipts.
- A read is one instant, so the store's check on both sides of it is not covered. Nor are snapshots, old disks, Raft's
  own safety through a membership change, more than one split or replacement, or liveness.
