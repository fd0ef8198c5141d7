# A huge JSON number counts as 0 in `BETWEEN`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix of documents in `BETWEEN`](rare-operands-beside-bytes-differ.md). No release had it.

**How it showed.** `DELETE ... WHERE d->'$.x' BETWEEN 0 AND 10` took the rows in which `x` was 1e66 or the greatest double.

**Cause.** The document was cast to a decimal, and the engine makes 0 of one with over 65 digits.

**Fix.** A number that is too large or too small for a decimal is compared as the nearest that is not (`typing/documentbounds.go`).

**Test.** `TestADocumentIsANumberBetweenNumbersAndRefusedBesideTextsAndBytes` in `internal/sql/compat`.

**Cost.** None.
