# After a comment that begins with `/*/`, code for a later MySQL is run

- **Grade:** 2
- **State:** fixed

**Found by** a generator of comments, as a syntax error. An independent, model-run test traced it.

**Symptom.** `SELECT 1 /*/ # */ /*!99999 + 1 */` gave 2, where MySQL gives 1.

**Cause.** The pass that settles version comments asks the parser's scanner to skip them. In that mode, the scanner lets one `*` both open
and close a comment. So the pass read the comment's text as SQL, where a `#` or a quote hid the version comments that followed.

**Fix.** The pass finds the end of such a comment itself, and scans again from there. That counts against its bound of 64 scans.

**Test.** A case beside the other version comments, in `internal/sql/compat/querysyntax_test.go`.
