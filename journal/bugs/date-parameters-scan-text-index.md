# A text column is parsed again for each date in a list

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at d7880a28. No release had it.

**How it showed.** `day IN (?, ...)` with 100 dates took 10 s over 100,000 rows.

**Cause.** The list became one equality for each date, and each read the text anew.

**Fix.** The dates get the type in which the text is read, so the list is hashed. The query takes 0.26 s.

**Test.** `TestATextIsReadOnceForAListOfDates` in `internal/sql/compat`.

**Cost.** As in MySQL, the index does not serve, since `'2024-1-5'` is that date too. It serves parameters that are sent as texts.
