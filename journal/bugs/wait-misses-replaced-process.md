# `wait` passes while a cut-off replica serves a deleted branch, once its name is started elsewhere

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, at 49d003f.

**How it showed.** A replica was cut off, and started again in another directory. `wait` for a delete exited with 0,
while the first process still listed the branch.

**Cause.** A name passes to a new process after 3 s of silence, and the leader then forgot the old one.

**Fix.** A join from a place where the old process may still run is noted in the roster, and `wait` names that process
until its last proof has run out. A new leader counts that time afresh. A place now has the directory's path too, so
that a wipe is told from a move. The first try counted from the join, and so spared reboots, lest each hold `wait` up.
[It had gaps](wait-forgets-replaced-process.md).

**Test.** `TestAProcessThatLostItsNameToAnotherMachineLingers` in `internal/replication/roster`. Seen to fail without
the fix.

**Cost.** After a follower is moved without an orderly stop, `wait` passes only once its staleness limit and
3 s have gone by since it was last heard. A follower that crashes on 9cc68fa and starts on this release waits up to 3 s
for its name.
