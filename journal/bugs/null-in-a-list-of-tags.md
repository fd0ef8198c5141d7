# A `NULL` in a list of tags gives an internal error

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test that compared answers with MySQL 9.6, before any release had the bug.

**Symptom.** `WHERE tags->>'$.k' IN ('a', NULL)` failed with error 1815. ORMs send such a list when one of its values is missing.

**Cause.** A hashed list keeps nil as the key of a `NULL`. `typing.ListOf` gave those keys to the code that
[tests tags in stored bytes](../tags-and-scans.md), which asked each for its type. The generator of its tests put only texts in lists.

**Fix.** `ListOf` gives nothing for such a list, so the engine tests it, with the three values of SQL's logic.

**Test.** `TestAListOfTagsMayHaveANull` in `internal/sql/server`.
