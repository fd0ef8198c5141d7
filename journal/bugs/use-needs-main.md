# A cut-off replica that does not keep main refuses a connection to the plain database

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of the code at 9cc68fa, and repeated on real processes.

**How it showed.** A replica with `keep = ["atlas/edit"]` lost its upstream. A connection to `atlas` waited 10 s and got error 1297, though
its queries named only `atlas/edit`.

**Cause.** `USE` opened the default branch, and so fetched its commit and its root.

**Fix.** `USE` of a branch or a tag looks only at the refs.

**Test.** `TestChoosingADatabaseFetchesNothing` in `internal/sql/server`.

**Cost.** None.
