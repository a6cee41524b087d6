# A long region made `PostAll` invalid after it had posted some

**Found by** a reading of the code, by a model, and then shown on five node processes.

**How it showed.** For a merchant whose region had 1,700 bytes, `PostAll` posted 440 of 600 and returned `client.ErrInvalid`, which means that nothing
happened. With 4,000 bytes, it posted the first of two and refused the second, whose ID made a key too long.

**Cause.** Batches were cut by the size of IDs and data, although each of a post's keys repeats the region. So one could pass the store's 2 MiB. And
nothing checked the length of a key before the first batch was sent.

**Fix.** A batch's size counts the keys. A post whose ID makes too long a key is refused with the other checks, before anything is sent. A limit on regions would have
been simpler, but the first version has none, so it could have shut merchants out.

**Cost.** Posts of over 2 KB go a few fewer to a batch.

**Test.** `TestPostAllInALongRegionPostsAllOrRefusesBeforeItPostsAny` in `ledger`.
