# `voter add` accepts a running relay's name

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a test of replication below the primaries, model-run, at 9cc68fa.

**How it showed.** The relay lost its hold, and `wait` no longer counted it.

**Cause.** A member of the group is dropped from the roster, and only forgotten names were refused.

**Fix.** The name of a follower is accepted only once it has been silent for 3 s.

**Test.** `TestARunningRelaysNameIsNoVoters` in `test/operations/rights_test.go`. It fails on the program of 9cc68fa.

**Cost.** `voter add` waits up to 3 s for a follower that has just stopped.
