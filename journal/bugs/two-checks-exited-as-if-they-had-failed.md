# Two checks that found a problem exited as if they had failed

**Found by** a model that compared the manual's pages with each other.

## How it showed

The manual says that a check which finds a problem exits with 3. `ledger reconcile` and `workload check` exited with 1, so a script could not tell damaged books from a cluster that was out of reach.

## Cause and fix

Their verdicts were plain errors. They now have the code 3. `workload ledger` is a run of traffic, and still exits with 1 for a wrong answer or a failed request.

## Tests

The two tests in `internal/cli` in which `reconcile` finds damage had expected 1, and now expect 3. `workload check` has no test of its code.
