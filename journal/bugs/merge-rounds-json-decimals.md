# A merge of two changes to one JSON object rounds every decimal in it to a double

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** 12345678901234567.89 became 1.2345678901234568e16, though neither side had changed it.

**Cause.** Stored documents were read by the parser for a client's text.

**Fix.** They are read as stored documents.

**Test.** "merged JSON keeps the digits of its decimals" in `internal/sql/server/testdata/mergeidentity.txt`. It was
seen to fail without the fix.

**Cost.** None.
