# An upsert that meets two rows through two unique keys overwrites the other row than MySQL does

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** User 2 was updated, where MySQL updates user 1.

**Cause.** MySQL goes by the order of declaration, which Dolt's format does not keep.

**Fix.** Keys are ranked as in MySQL, as far as the format tells. If two of one rank lead to different rows, the upsert
gets error 1235.

**Test.** `TestAnUpsertReadsTheRowsThatItNames` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** That upsert is refused.
