# An interrupted `recover` never said what may be lost

**Found by** a model that read the code, and then by an independent test of the operator's tools, by a model.

**How it showed.** `recover --confirm` was interrupted and run again, as the manual says. The first run printed no table, and the second only "Rebuilt 0 ranges", though an acknowledged write was gone.

**Cause.** The table was printed at the end, and a rebuilt range no longer shows when its copy last heard from a holder.

**Fix.** Each range's row goes to standard error before anything is done to that range, also for one that is added on the way. To print it on a failure would not cover a kill.

**Cost.** A terminal shows the rows twice.

**Test.** `TestARunAddsToItsPlanARangeThatSeemedToServe`.
