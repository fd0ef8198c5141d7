# A text of digits that is no member of an `ENUM` matches the member at that place, and a `DELETE` removes its rows

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and SQL, at 86dff0f. It is in 9cc68fa too.

**How it showed.** With `lanes ENUM('2', '4', '6')`, `DELETE ... WHERE lanes IN ('1', '3')` removed two rows. A `SET` took `'b,a'` for `'a,b'`.

**Cause.** The engine converts a constant as for a write, which falls back on a member's number.

**Fix.** Unless the constant is the name of the value that it converts to, the column is compared by its name. That one rule serves
`=`, `<=>`, `IN`, rows, `CASE` and `NULLIF`. It is applied before an index is chosen, and again to checks and generated columns. Comparing
by name always would be simpler, but `status = 'open'` would lose its index. The test also showed [a fault of `ADD CHECK`](added-check-tests-uncorrected.md).

**Test.** `TestATextMatchesAMemberOnlyByItsName` in `internal/sql/compat`, whose answers MySQL 9.6 gives too. Seen to fail without the fix.

**Cost.** A comparison with such a text uses no index.
