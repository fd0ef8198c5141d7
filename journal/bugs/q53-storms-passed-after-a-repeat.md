# Two storms passed only after a repeat or a correction of times

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** One had a replica killed from outside the test. On real machines, the faults' times were moved by the clocks'
offsets afterwards.

**Cause.** Both causes were inferred.

**Fix.** Neither run has been repeated. The one on real machines needs many of them.

**Test.** None: these are runs to make, and no behaviour to assert.

**Cost.** None.

**Known issue.** The long storm with five voters, and the one on real machines, have not been repeated on this release.
