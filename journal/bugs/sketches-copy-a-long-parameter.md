# An `UPDATE` of listed keys keeps a copy of a long parameter for each row

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run reading and test, before any release.

**How it showed.** `UPDATE t SET body = ? WHERE id IN (...)`, with 1 MB and 1,500 keys, took a node to 2,384 MB. At 62e3f35c it took 235.

**Cause.** A [sketcher](../sketches-on-idle-cores.md) may not write a blob, which was to bound its memory. But it kept the revised
values that it had failed to encode, and up to 4,096 sketches wait for their turn. The limit of 8 kB on the statement's text does
not count parameters.

**Fix.** A changed row's values are kept only together with their encoding (`table/write/sketcher.go`). That also holds for long results of `CONCAT`.

**Test.** `TestASketchKeepsNoRevisionWithABlob` in `internal/sql/table`, which fails without the fix.

**Cost.** For such a row the statement evaluates the assignments again.
