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

**Left.** These do not clash. The committed data still has no duplicate.

- A value that the transaction itself took and gave up, if the key is on a prefix, or if `ROLLBACK TO SAVEPOINT` gave it up.
- A value that either side took and gave up, if the key is on a whole `TEXT` or `BLOB` column, which MySQL does not allow.
- A twin of the value, if the key is on a prefix or its order does not lead to twins.
