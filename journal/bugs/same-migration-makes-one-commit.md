# Three scripted merges that should clash succeed now and then

- **Grade:** 3
- **State:** fixed

**Found by** a run of the whole CI.

**How it showed.** `TestScripts` got a merge where it expected a clash, in 7 of 300 runs of one script. Two others failed in 3 and 11
of 208.

**Cause.** Both sides began with the same `ALTER`. Within one millisecond that gives the same commit, which is then their base, so the
merge was right. This was inferred from the cure.

**Fix.** The scripts wait a millisecond when they change the branch. Their statements and answers are unchanged.

**Test.** `TestScripts`.

**Cost.** None.
