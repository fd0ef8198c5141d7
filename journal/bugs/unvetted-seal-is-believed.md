# A false seal is believed if a mirror brings it, or if it is stored already

- **Grade:** 3
- **State:** open

**Found by** the second reading of [a fix](forged-seal-is-believed.md) whose test no longer asked a reader.

**How it shows.** A table has a seal, and an index that lacks a row. `WHERE n = 77777` finds nothing, and `WHERE n + 0 = 77777` finds the row. No error says so.
The same holds for a damaged index that needs no seal, such as one of integers. No program is known to write a false seal by itself,
but Dolt can write [such an index](dolts-virtual-text-misleads-a-search.md) in a table without a primary key.

**Cause.** Readers believe such trees, and only pushes and the writes of followers are [checked at the door](../sealed-tables.md#checking-at-the-door).
A mirror's commits are not, nor is what a cluster had before that check. A later push is compared with its parent, so it inherits the fault unseen.

**Fix.** None was built.

| Option | Why not |
|---|---|
| Refuse the mirror's commit | The source's history keeps it, so the mirror would stop for good |
| Take the seal off | The commit's hash covers it |
| Believe no seal | Every node would read each such table whole after each start, which seals are there to spare |
| Check a mirror's commits, and all history once, and list the unsound trees in the log | This would cure it. It needs a new kind of entry, and a look at that list whenever a table is opened |

To drop the index and make it again mends the branch, but not its older commits.

**Test.** The expected failure `TestAFalseSealThatWasNeverVettedHidesNoRow`, in `internal/sql/table`. It opens the stored table as a node does, and runs no mirror.
