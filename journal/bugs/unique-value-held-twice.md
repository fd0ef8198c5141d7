# Two transactions both hold a value of a unique key

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the [check for rows that were changed back](../rows-that-were-changed-back.md), on three voters.

**How it showed.** A lock can be a value of a unique key, in rows with different primary keys. These committed without a clash:

- A transaction that took the value and gave it up again, even while a rival had committed it and still held it.
- One that took a value of a key on a virtual column, such as `IF(busy = 1, 1, NULL)`, which a rival had taken and given up.
- One that took `'lock'` under `utf8mb4_general_ci`, when a rival had taken and given up `'lock '`. That held for primary keys too.

**Cause.** A write that was undone protected only its primary key, and the edits no longer show the value. And the check of each
move left out unique indexes that queries may not search, although writers find duplicates in them. It looked a key up
only as it was spelled.

**Fix.** A value that a transaction gave to a row goes into its footprint when it takes it away again. The check of moves covers every
unique index whose keys are not in blobs, and looks for the twins of a key.

**Test.** Four cases of `TestAChangeThatWasUndoneStillClashes`. All 56 of their runs failed before.

**Cost.** One range for each such value. A row that is written once adds none.

**A second pass** mended the rest of the kind. These had not clashed either:

- A value of a key on a whole `TEXT` or `BLOB`, or on an expression whose order does not lead to equal values. Their sort keys do not
  show what is equal, so a digest of the value as SQL compares it stands in for the sort key. Unlike a cut key, it also tells long texts
  apart that begin alike. Where only a scan finds a value, both changes are read whole, but only once their digests have met.
- A value that the transaction itself gave up in a key on a prefix, and a twin in such a key. The entry now serves as in any other key.
- A value that `ROLLBACK TO SAVEPOINT` gave up. After a first savepoint, each value that is taken is noted beside its row.
- A primary key that the transaction took as `'lock '` and gave up, against a rival's `'LOCK'`. A row is now protected by its plain spelling.

`TestAValueOfAnyUniqueKeyIsHeldOnce` has ten keys in six orders, each with an equal and another value. `TestLongStatementsClashAsShortOnesDo`
repeats the cases with 900 rows in a statement.

[A prefix whose equal spellings are cut at different characters](unique-prefix-held-twice.md) was mended later.
