# Case-insensitive columns of utf8mb3 and utf8mb4 are compared as bytes

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes to collations, at 3db4254. Release 9cc68fa has it too.

**How it showed.** With `'Ann'` in a `utf8mb3_general_ci` table and `'ann'` in a `utf8mb4_0900_ai_ci` one, a join found
nothing, and `DELETE ... WHERE name NOT IN (SELECT ...)` removed the row. [An earlier
fix](listed-texts-override-column-collation.md) had led `ENUM`s in a `UNION` into the same fault.

**Cause.** For two character sets of several bytes and of equal rank, the engine falls back to `binary`. MySQL takes
utf8mb4, which has all characters of utf8mb3.

**Fix.** One function decides between two collations, and lets utf8mb4 win that tie.

**Test.** `TestUtf8mb4DecidesBesideUtf8mb3` in `internal/sql/compat/coercibletexts_test.go`. It fails without the fix.

**Cost.** Formulas that compare columns of both character sets follow the new rule. On tables that 9cc68fa wrote, a row
that passed such a check only by its case now fails it when it is updated. With an index on such a virtual column, a
write to an affected row gets error 1235 until the index is dropped. Other pairs, such as utf16 beside utf8mb4, were not
tried. No independent test has tried this fix.
