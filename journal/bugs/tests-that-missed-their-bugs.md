# Four tests that would have missed their bugs

**Found by** a review of the journal and documents, by a model. None was a fault of the product. Each fix below was taken out again to see its test fail, but for the last.

| Test | What was wrong | Now |
|---|---|---|
| `bug_skipped_system_split` | Without its fix it failed on seeds 14, 23 and 30 of the first 30, and CI runs the first five | A script may name seeds, which are always run, and this one names those |
| `bug_move_across_a_bridge` | It once failed on its twelfth seed. With all three parts of its fix taken out, it now passes 510 seeds, so there is no seed to name | Two parts had unit tests in the keeper. `TestATargetThatHearsOnlyTheHolderIgnoresAHandover` in `internal/store` covers the third |
| The refusal after a failed read | It had named a split that was only proposed, and was fixed with no test | `TestARefusalAfterAFailedReadNamesNoProposedSplit` in `internal/store` |
| The stored directories, in `internal/node` | After a passing stall had failed it, it looked for only two phrases in the logs | It fails on any error, but for the two that say that a node is slow |

A named seed goes stale when the store's timing changes, as the second row shows, and nothing reports that. A test that sets the scene directly does not.
