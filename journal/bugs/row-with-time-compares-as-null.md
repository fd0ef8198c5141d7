# A comparison of rows that have a `TIME` is NULL

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of everyday SQL.

**How it showed.** `(day, starts, id) > ('2024-01-01', '09:00:00', 1)` skipped the rest of that day, and a `DELETE` by such a
condition removed nothing. Under `<=>` any two times were equal. 9cc68fa does the same.

**Cause.** Where two rows differ in any type, the engine converts all their values. It does not know our `TIME` without a
fraction, and made NULL of it.

**Fix.** Such a value is a `TIME(6)` in a row (`compat/operandkinds.go`). Rows of 22 types were then compared with MySQL under each
operator. That showed that an `ENUM` in a row was ordered by its number, and not by its name as it is alone, which is fixed too
(`compat/kinds.go`). That test also saw a constant lose its time of day beside a `DATE`, in a row that had a column too. Each pair now
has the rule of two single values. The first fix also left `<=>` taking NULL for any time, so that is now spelt out pair by pair.

Two differences were seen and left. In a row, MySQL compares a `TIME` with a text as two texts, so that 10:30:00 comes before `'9:00'`. And
under `<=>` we parse a text that stands against a document in a row, where MySQL takes it for a JSON string.

**Test.** `TestRowsWithATimeOrAMemberAreComparedValueByValue` in `internal/sql/compat/wholetime_test.go`.

**Cost.** None.
