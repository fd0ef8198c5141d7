# A formula that overflows on a merged row makes the preview fail

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, as a lead.

**How it showed.** The merge and its preview ended with error 1264, 1406 or 1690, and named no row.

**Cause.** Only broken keys and checks counted as violations.

**Fix.** A result that does not fit is one too.

**Test.** `TestAFormulaThatFailsOnAMergedRowIsAClash`.

**Cost.** Such a merge gets error 1105, like any refused one.
