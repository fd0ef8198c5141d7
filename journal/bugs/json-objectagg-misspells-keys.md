# `JSON_OBJECTAGG` takes an `ENUM`'s number for a key, and `AND` takes the JSON number 0 for true

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of everyday functions with MySQL.

**How it showed.** `JSON_OBJECTAGG(state, n)` had the keys `"1"` and `"2"`, and that of a `DATE` `"2024-01-31 00:00:00"`. A `FLOAT` was
collected with other digits than `JSON_ARRAY` gives. `id > 0 AND doc->'$.on'` held where the member was 0.

**Cause.** The engine spells a key by its Go type, and its `AND` ignores a value that it cannot take for a condition.

**Fix.** The key is made a text by its SQL type (`compat/jsonfunctions.go`). Under a logical operator a document is compared with 0, as in
MySQL (`compat/operandkinds.go`).

**Test.** `internal/sql/compat/jsonaggregates_test.go`.

**Cost.** None.
