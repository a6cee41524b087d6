# A freeze without its record

**What happened.** A close of a period, a freeze, a lowered floor and a change of the books or of retention were only counted in the audit log. A power cut just after the answer kept the change and lost the record. Counting also merged repeats, so a freeze, an unfreeze and a second freeze within 10 s were listed out of order.

**Why.** These calls are requests for keys, and the check of those may not wait. Only deletes had a way to wait before they ran.

**The fix.** The check now returns that wait for any records, and the server no longer knows what they are of. A node that cannot write its log refuses the change, as it does a delete. Reversals are still counted, because they are payments and their entries are the record.

**The test.** `TestEveryChangeOfTheLedgersRulesOutlastsAPowerCut` reads the log from a crashed copy of the disk.
