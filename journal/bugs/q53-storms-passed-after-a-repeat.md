# Two storms passed only after a repeat or a correction of times

- **Root:** 11
- **Grade:** 3
- **State:** no fault

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** One had a replica killed from outside the test. On real machines, the faults' times were moved by the clocks'
offsets afterwards.

**Cause.** Both causes were inferred.

**Fix.** The storm with five voters was run once more, at 168a394 on six cores, and passed at the first try: `TestStorm` with
`-duration 3m -voters 5 -relays 2 -replicas 12 -largest 40 -seed 2`, and with Dolt. Under 235 faults it judged 125,839 reads and 10,174
writes for availability, and found no violation of any promise. All 19 disks were verified. The run on real machines needs 49 of them,
and was not repeated.

**Test.** None can fail every time. No wrong behaviour is known: what is missing is a run, and one machine has no second clock.

**Cost.** None.

**What remains,** in [the promises](../results-of-earlier-releases.md). The storm on real machines has not been repeated on this release.
