# A JSON null is stored as 0 in an INT in strict mode, and CAST of a JSON 1.5 to SIGNED cuts where MySQL rounds

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** A JSON `null` was stored as 0 in an `INT`, and a JSON 1.5 was cast to 1.

**Cause.** A document's number was read from its text, of which an integer takes only the first digits.

**Fix.** A number in a document converts as that number, in `coerce/number.go`. The one write path refuses the `null`.

**Test.** `TestAnyValueIsConvertedToATextOrToBytes` in `internal/sql/compat/storedconversions_test.go`. It was seen to
fail on the code of 66ac8b7.

**Cost.** None.
