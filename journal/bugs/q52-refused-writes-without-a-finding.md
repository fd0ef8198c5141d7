# Full voters once refused writes for 6 s with no finding

- **Root:** 11
- **Grade:** 3
- **State:** not repeated

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** `TestFullVotersRefuseWritesAndGoOnDeleting` saw it once, before 9cc68fa, which has a cure from reading.

**Cause.** Not shown.

**Fix.** None more. The test passed in each of the whole runs that were made on a loaded machine.

**Test.** That test.

**Cost.** None.
