# A change of address could go to an ID that its directory never took

**Found by** a reading of the code behind [a like bug](recovery-finds-an-untaken-id.md), by a model. It was shown by a unit test only.

**How it showed.** A survivor had cached a join whose answer never arrived, and a recovery gave the directory another ID. When the node then moved, the unused record got its address.

**Cause.** Both records name the directory, and `Register` took the first.

**Fix.** It takes the last. The unused ID must still be named in `--lost`.

**Cost.** None.

**Test.** `TestADirectoryIsTheLastNodeThatItWasMade` in `internal/cluster/membership`.
