# Two transactions both hold a unique prefix, in spellings of different lengths

- **Grade:** 3
- **State:** open

**Found by** reading the code, while [the other kinds of unique key](unique-value-held-twice.md) were mended.

**How it showed.** A table has `UNIQUE (n(4))` under a collation that ignores accents. A transaction inserts `'lock'`, while a rival
inserts `'löck'` and deletes it again. The transaction commits. So does one that itself gives up a value which a rival holds in the
other spelling. The committed data never has both.

**Cause.** A prefix counts characters, but Dolt's format cuts it after as many bytes, so the entries are `'lock'` and `'löc'`. The check of
each move compares entries. Only the rows show that they are equal.

**Fix.** None was built. The keys of a draft would have to come from its old and new rows, which its pending edits do not have. Clashing
wherever one entry begins like another would fail writers of different values.

**Test.** The expected failure `TestAPrefixThatIsCutElsewhereIsHeldOnce`.
