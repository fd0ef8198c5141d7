# A search fails over a virtual column that it does not read

- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the fixes that followed 49fb151c. No release had it.

**How it showed.** A table had an index on one virtual column, and another that overflows for some row, as Dolt can leave it. Every search
of the index got error 1690.

**Cause.** The check of an index against its rows computed all virtual columns.

**Fix.** It computes those that the index needs.

**Test.** `TestAnIndexIsAuditedWithoutTheFormulasOfOtherColumns` in `internal/sql/table`.

**Cost.** None.
