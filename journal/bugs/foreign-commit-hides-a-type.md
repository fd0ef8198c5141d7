# Dolt and earlier releases can hide a type that a column went through

- **Grade:** 1
- **State:** open

**Found by** reading the fix of [skipped types](merge-turns-members-into-places.md), and by an independent, model-run test of it.

**How it shows.** A column goes from `DOUBLE` to `INT` and back, which rounds its values. A branch's new row then merges with 2.75, where the migration would have left 3.
The value that the branch wrote is kept.

**Cause.** One commit of Dolt's with both steps has the bytes of an `UPDATE`. Earlier releases stored each step as a routine commit, and a merge leaps over those
unless their ends differ by a step that may change values.

**What was tried.** Each such commit whose ends do differ so is distrusted, and found among routine ones. Where the ends are equal or wider, Dolt's commit cannot be told from a
plain one. The routine commits could be, by walking all of them in every merge, which is what leaps are there to avoid.

**Test.** `TestACommitOfDoltsHidesNoTypeThatItLeftAgain`, an expected failure.
