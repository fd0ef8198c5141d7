# A binary load garbles a literal that its `SET` chooses

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed d7880a28. No release had it.

**How it showed.** `SET state = IF(@open = 1, 'ouvert', 'fermé')` stored `fermÃ©` in a `latin1` column.

**Cause.** [The fix for binary files](binary-load-recodes-latin1.md) took a text for the file's bytes if a variable was anywhere in it.

**Fix.** Only the operands that the text is made of count.

**Test.** `TestLoadDataKeepsTheBytesOfValues` in `internal/sql/server`.

**Cost.** None.
