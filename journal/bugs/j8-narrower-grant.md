# A narrower grant says "Done" and changes nothing

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** A user who might write everything was granted `read-only` on one database, and still wrote.

**Cause.** Grants only add, and the command did not say so.

**Fix.** `user grant` and `revoke` name the wider grant that outranks them.

**Test.** `TestANarrowerGrantSaysThatItChangesNothing` in `test/operations/rights_test.go`. It fails on the program of
9cc68fa.

**Cost.** None.
