# A load with `CHARACTER SET binary` reads the bytes for a `latin1` column as UTF-8

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at d7880a28.

**How it showed.** The bytes C3A9 were stored as E9, and a true E9 failed the load.

**Cause.** Every field went to its column as a text.

**Fix.** The field of a binary file is read in its column's character set, also through a variable that no `CONVERT` has read.

**Test.** `TestLoadDataKeepsTheBytesOfValues` in `internal/sql/server`.

**Cost.** None.
