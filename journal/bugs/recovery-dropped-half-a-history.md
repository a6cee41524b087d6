# With two histories, a recovery destroyed part of one and kept no file

**Found by** an independent test of the core, by a model.

**How it showed.** Three nodes of five were rolled back, and split a range eight times. The node with the first history returned, and `recover` took the left keys from it and the
right ones from the other history, whose splits had raised its terms. An acknowledged write on the right was then nowhere.

**Cause.** A doubted replica is not made to give way to a range that is rebuilt from it. The rest of its keys became a remnant, which carries no doubt, so snapshots replaced them unsaved.

**Fix.** Before a range is rebuilt from only part of a doubted replica, all that replica's keys are saved in `conflicts/`.

**Cost.** That file is written twice, once in each step of the rebuilding, and is kept even if every part is then rebuilt from the same replica.

**Test.** `TestADoubtedSourceIsKeptIfARangeIsRebuiltFromPartOfIt` in `internal/store`.
