# Names for accounts

## The problem

An account was a region and eight digits. A payments company already has names for its merchants, such as `acct_1NfZ`, and each has several accounts: a balance, a reserve, one for each currency.
It had to keep a table from its names to our numbers, and make up regions such as `east/usd`.

## The options

The plan was to put all of a merchant's accounts in one key group, so that a transfer among them needs no transaction. I counted what each design changes, and built only the second.

| | One key group for a merchant | The name as the region of account 0 |
|---|---|---|
| Stored format | New keys, and a gate | None. Nodes of 0.4 keep such an account |
| Code that parses or builds keys | About 25 places, and the archive needs a second stem | None |
| Transactions | A part must hold legs of several accounts | As they are |
| A group's size | 24 MiB for each account before archiving, so three busy accounts pass a range's 64 MiB, and the group cannot split | Bounded as today |
| A transfer among a merchant's accounts | Always one entry | One entry at the time, unless a range ended between them |
| Rights, placement, feeds and listings for a merchant | Need a translation | The prefix `east/acct_1NfZ/` |

The reason for one group went when [legs in one range began to commit in one entry](typed-legs.md). Accounts that share a prefix share a range until it splits among them, which it should if they are large or hot.
So **a merchant's accounts do not share a key group**, against the plan. What is lost is that a raw batch cannot use two of them without a transaction.
That entry was [later taken out](the-last-leg.md#why-it-was-taken-out), so such a transfer takes two round trips, as in 0.4.

## Details that could have gone wrong

- A response gives a named account its old form too: the region `east/acct_1NfZ/reserve/` and number 0. With the region `east` and a new field, an old consumer of the feed would have credited `east/0`.
- A request that has a name and a number which disagree is refused. The check of rights and the service read the name through one function.
- A name's last part needs a letter. Otherwise a spreadsheet's `east/42.0` would be a new account.
- A right to `east/acct_1` is to that account alone. As a plain prefix it would have covered `east/acct_12`.
- A trial balance keeps a map entry for each named account, where a numbered one takes 16 bytes.
