# A time that Dolt has narrowed is shown a second later

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** After Dolt makes a `DATETIME` of a `DATETIME(6)`, 23:59:59.7 is shown as the next midnight. Dolt shows 23:59:59.

**Cause.** Dolt leaves the stored fractions and cuts them when it prints. We rounded them.

**Fix.** They are cut wherever they would be spelt or rounded: in a text, a write, a cast, a `UNION`, a choice and a function's argument
(`coerce.AsShown`). Comparisons go by the stored fraction, as in Dolt: cutting on decoding would make values disagree with the stored keys.

The cut goes by the type of the source, so a type that understated its digits would lose them. Some 50 kinds of expression were copied
before and after the change, and none did.

**Test.** `internal/sql/table/narrowedtime_test.go`.

**Cost.** None.
