# Around an election, a voter that has a majority answers a connection with its own bound from an earlier position

- **Root:** 1
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run check of clients' records under faults, at a2eff72. The code was the same in 9cc68fa.

**How it showed.** Just after an election, a voter answered about 0.4 s behind on a connection whose own bound was 1 s. That
is within the bound, but a voter with a majority is to read the latest position.

**Cause.** A voter took itself to be without a majority, and so skipped the read barrier, as soon as it knew no leader or
had no proof from the last 3 s. Both are so for a moment in each election, and after a pause.

**Fix.** It skips the barrier only while an earlier one has gone unanswered for 5 s, which is how long any read waits.

**Test.** `TestAVoterWithAMajorityReadsTheLatestWhateverAgeAReadAccepts` in `internal/primary`, seen to fail without the fix.

**Cost.** In the first 5 s after a voter has lost its majority, such a read waits for up to 5 s. It is refused if its bound has
passed by then.
