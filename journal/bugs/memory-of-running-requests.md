# What a request held while it ran was not counted

**Found by** a reading of the code, by a model, and then shown on five node processes.

**How it showed.** 32 streams each asked for the first ten keys by value of a group of 78 MB. A holder with 32 threads grew from 137 MB to 2.07 GB, although its
budget for requests and responses was 512 MiB. With 6 threads it grew by 170 MB.

**Cause.** A scan with a selection copies up to 77 MB of candidates before it sorts them, and only its result was counted. The number of long requests that run at once
follows the cores, so the memory was bounded, but not by the machine's. A batch's conditions and a range delete also copy what they read, up to 64 MiB.

**Fix.** The evaluator says what it holds after each slice of work. A request that holds more than an ordinary result is refused if the others hold a quarter of the budget.
The same load then took the holder to 563 MB.

**Not chosen.** Counting it with the unread responses needed no new total. But on a small machine one sort would fill those, and every list over 16 KiB would be dropped meanwhile.

**Cost.** Fewer large sorts run at once. In that load 68 were answered in 6 s, against 277, on a machine that was busy with other work.

**Tests.** `TestLongRequestsShareTheMemoryThatTheyHoldWhileTheyRun` in `internal/admission`, and `TestThePacerIsToldWhatAReadHoldsBesidesItsResult` in `internal/storage/state`.
