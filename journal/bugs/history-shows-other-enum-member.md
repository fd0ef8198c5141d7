# History showed another value after a change of type

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** A `VARCHAR` had '2', and became `ENUM('1','4','6')`. `dolt_history_T` showed '4'. An `INT`'s 5 showed as 53 in a
`BIT(8)`.

**Cause.** Values were converted by way of text, which an `ENUM` takes for a place and a `BIT` for bytes.

**Fix.** A member must match by name, and a `BIT` is converted as `ALTER TABLE` does it.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** None.
