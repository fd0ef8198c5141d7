# A transaction commits into a table that has replaced the one that it wrote

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** While a transaction inserted into `orders`, another session renamed or dropped it and created it
anew. The row landed in the new table. So did a value in a column that was dropped and added again.

**Cause.** A replay compared only the commit that was read with the head.

**Fix.** It also reads the landmarks between the two, and clashes if one has redefined a table that it used. A merge
must pair tables across such commits, but a transaction can simply be run again, so this does not use the pairing of
merges.

**Test.** `TestATransactionClashesWithAChangeOfWhatItsWritesMean`.

**Cost.** None while only rows change.
