# A shard ignored a base whose number was given out again

**Found by** a model that read the code.

**How it showed.** Only in the test. Once the storage has lost its latest events, shard 0 numbers its next base lower. The other shards joined none until the numbers had passed their last, and each base meanwhile failed after its whole wait.

**Cause.** They remembered the highest number that they had joined.

**Fix.** They remember only the unfinished base that they are working on, and join any other.

**Test.** `TestAShardJoinsABaseWhoseNumberIsGivenOutAgain`.
