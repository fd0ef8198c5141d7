# A pusher's forged seal is believed

- **Grade:** 3
- **State:** fixed

**Found by** going through [the ways in which a table comes about](../sealed-tables.md#who-can-give-a-seal-to-rows-that-nobody-checked).

**How it showed.** A program writes a table whose index lacks a row, seals it, and pushes it. A search by that index misses the row. Neither Dolt nor any release writes such bytes, and the
pusher needs the right to write that branch, with which it could also delete the row.

**Cause.** A seal has a checksum and no signature, so that it can pass through a clone into another cluster.

**Fix.** Whatever readers will believe of a tree is [checked when it arrives](../sealed-tables.md#checking-at-the-door), in each new commit of a push and in each write of a follower:
its order, its inner keys, and that its entries are those of the rows. That holds for indexes of integers too.

**Test.** `TestAFalseSealHidesNoRow`, the others of `vetting_test.go` in `internal/sql/table`, and `TestNoPushedCommitHasAnIndexThatLacksARow`.

**Cost.** A first push of a million rows takes 3.3 s for 2.3 s. A history in which Dolt itself once damaged an index is refused until those commits are squashed.
A mirror [still believes its source](unvetted-seal-is-believed.md), which an admin has chosen: a refusal would stop it for good.
