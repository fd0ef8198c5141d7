# A pusher's forged seal is believed

- **Grade:** 3
- **State:** open

**Found by** going through [the ways in which a table comes about](../sealed-tables.md#who-can-give-a-seal-to-rows-that-nobody-checked).

**How it showed.** A program writes a table whose index lacks a row, seals it, and pushes it. A search by that index misses the row. Neither Dolt nor any release writes such bytes, and the
pusher needs the right to write that branch, with which it could also delete the row.

**Cause.** A seal has a checksum and no signature, so that it can pass through a clone into another cluster.

**Fix.** None was built. It would check the entries that a push changes against its rows, in indexes of integers too.

**Test.** The expected failure `TestAFalseSealHidesNoRow`.
