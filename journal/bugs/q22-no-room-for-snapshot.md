# A voter with no room for a snapshot never recovers by itself

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** A snapshot needs room beside the old data.

**Fix.** None. Dropping its own data was weighed, but the voter cannot tell that a majority of the others has all that
it has.

**Test.** None: it needs a disk of a fixed size, which takes root.

**Cost.** None.

**Known issue.** A full primary that has no room for a snapshot beside its old data stays out. While all others are
ready, stop it, empty its data directory and start it.
