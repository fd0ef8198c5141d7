# Two transactions both hold a unique prefix, in spellings of different lengths

- **Grade:** 3
- **State:** fixed

**Found by** reading the code, while [the other kinds of unique key](unique-value-held-twice.md) were mended.

**How it showed.** A table has `UNIQUE (n(4))` under a collation that ignores accents. A transaction inserts `'lock'`, while a rival
inserts `'löck'` and deletes it again. The transaction commits. So does one that itself gives up a value which a rival holds in the
other spelling. The committed data never has both.

**Cause.** A prefix counts characters, but Dolt's format cuts it after as many bytes, so the entries are `'lock'` and `'löc'`. The check of
each move compares entries. Only the rows show that they are equal.

**Fix.** For such an index the check also goes by the rows. One whose entry lacks some of the characters that count is listed a second time, as if it were cut by characters:
among the keys of a change, and in a footprint. Once two changes' keys have met, each value of the smaller is sought in the other by the search that finds duplicates.
That also covers an `UPDATE` from `'löcx'` to `'löck'`, which leaves the entry alone.

Not built: clashing wherever one entry begins like another, which would fail writers of different values. Nor putting every value into the footprint, which would have each commit
read the rows of all its rivals.

**Test.** Four keys of `TestAValueOfAnyUniqueKeyIsHeldOnce`, and `TestAPrefixThatIsCutElsewhereIsHeldOnce`.

**Cost.** In a table with such a key, a commit looks up each row that it has edited, before and after. That is within the noise: a lone client's `INSERT` took 429, 513 and 443 µs,
and 397, 395 and 439 before. Other tables pay nothing.
