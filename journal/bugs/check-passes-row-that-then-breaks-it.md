# A check passes a document that it refuses once stored

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A check on `JSON_TYPE` saw a `DECIMAL`, which is stored as a double. Updates of other columns then got error 3819.

**Cause.** Checks and formulas were given the document as it was built.

**Fix.** In a table that has either, a document takes its stored form when it is fitted to its column.

**Test.** `TestACheckAndAFormulaSeeADocumentAsItIsStored`.

**Cost.** A check that reads a built document parses its text again. To insert 100,000 such rows took 486 to 642 ms before and 454 to 612 ms after, in three runs each.
