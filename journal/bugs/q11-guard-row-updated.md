# A lock on a guard row does not stop a rival that updates that row

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** One transaction locked a tour and another updated it. Both counted no seats, and both booked the only
one.

**Cause.** A lock left no mark, so the updater could not know that MySQL would have made it wait, and its plain reads
were not checked.

**Fix.** A commit that held locks says which, in a Bloom filter of 48 bits inside its entry's request ID. A transaction
gathers what it reads after its first write, and those reads are checked if a commit since its position had locked a row
that it wrote.

**Test.** "a write to a row that a rival had locked has the reads after it checked" in
`internal/sql/server/testdata/protection.txt`, and `TestAGuardRowKeepsLockersAndUpdatersApart`. Both were seen to fail
without the fix.

**Cost.** A replay of such a transaction reads the entries since its position. `COUNT(*)` after a write in a transaction
scans. A false match of the filter can give 1213, but only if the reads really have changed. No format changes, and a
commit by an earlier release has no mark.

**Tries that failed.** These were weighed. Checking all reads after any write would make `REPEATABLE READ` nearly
serializable, with its clashes. Fixing the position at the first plain read, as MySQL does, mends only the order in
which the locker commits before the update, and breaks the promise of one position. A field in the entry would be exact,
but followers of the last release could not read it during an upgrade. Locks kept by the leader would be lost in an
election.
