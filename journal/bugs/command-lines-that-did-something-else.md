# Mistaken command lines succeeded

**Found by** an independent test of the operator's tools, by a model. Release 0.3 has all four.

| Command line | What it did, with exit code 0 | Cause |
|---|---|---|
| `ledger --json transfer ...`, `--json status --check` | Printed help. No money moved, and a dead cluster passed its check | A command that only holds others ignored unknown flags, so that it could name an unknown command. Each such flag took the next word for its value, until no word was left |
| `delete --prefix a/ --prefix c/`, `node safe-to-stop --node 1 --node 5` | Used only the last value | That is how pflag treats a flag that has one value |
| `ledger post ... --data $EMPTY --floor=0` | Stored `--floor=0` as the data, and overdrew the account | pflag takes any next word for a value |
| `lost release --prefix "$UNSET" --confirm` | Gave up every lost key | Only `delete` refused an empty bound |

**Fix.** Every command reads its line a second time with pflag's `ParseAll`, which reports each flag and value as the first reading saw them. It refuses a flag that is
given to a group of commands, a second and different value, and a value that is one of the command's own flags unless `=` joins it. The `lost` commands share `delete`'s check.

We first meant to refuse every repeated flag. But wrappers append settings such as `--timeout` and `--cache` to override their own. The flags that choose keys, nodes
and amounts were marked already, since they are never read from the environment, so the rule applies to those.

**Tests.** `TestAFlagBeforeACommandsLastWordIsRefused`, `TestNoFlagIsDroppedInSilence` and `TestAnEmptyBoundReleasesNoLostKeys`.

**Cost.** Text that is spelled like one of the command's flags must be written as `--data=TEXT`.
