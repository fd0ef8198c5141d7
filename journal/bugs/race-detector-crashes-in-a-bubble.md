# The race detector crashes in a test in simulated time

- **Grade:** 3
- **State:** fixed

**Found by** the first run of the primaries' [simulated tests](../simulating-the-real-primaries.md) under the race detector, on all cores.

**How it showed.** One process of 202 ended with a segmentation fault inside `time.AfterFunc`, whose delay was 0.

**Cause.** It is Go 1.26's. All timers of a bubble share one state of the detector, which only one thread may use at a time. But a timer that is already due fires on the thread that sets or reads it.

**Fix.** `test/harness` builds for the race detector with two edits of the runtime, which give such a timer its processor's state. Avoiding the delay of 0 in that one place would have left the other timers that can be due.
One core for each test would have ended the crash too, but code that shares its work among cores would then not have run under the detector.

**Test.** `TestTimersThatAreDueFireOnManyThreadsOfABubble` crashed in 5 runs of 5 without the edits, and passed 30 of 30 with them. So it needs `make race`, and crashes under a plain `go test -race`.
