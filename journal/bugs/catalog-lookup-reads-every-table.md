# Asking for one table's columns reads every schema

- **Grade:** 3
- **State:** fixed

**Found by** a model-run test in which GDAL opened one layer, beside 3,000 tables in another database.

**Cause.** go-mysql-server fills a table of `information_schema` from every table, and filters afterwards. For `COLUMNS` it also resolves every default,
while it builds the plan, and so before any `WHERE` is known.

**Fix.** The planner now sees a stand-in (`internal/sql/engine/listings.go`), which is [told its conditions](../history-queries.md#conditions). When it is scanned,
it gives the engine's own table a catalog that lists only the names which can match. For `COLUMNS` it plans a second, small query then. The filter stays, so the
catalog need only be generous: it keeps every name that is not plain ASCII.

Reading the names from the statement's syntax was weighed, and not built. It would have had to resolve aliases, views and parameters by itself.

Milliseconds for one table, at db34dfc and 81774e5b. They are rough: single runs on two cores of a busy machine.

| Tables | 50 | 500 | 5,000 |
|---|--:|--:|--:|
| `COLUMNS` | 22, 1.7 | 83, 1.9 | 1,297, 3.9 |
| `TABLES` | 3.6, 1.1 | 5.5, 1.7 | 41, 2.3 |
| `STATISTICS` | 3.5, 1.2 | 4.8, 1.1 | 63, 1.6 |
| `KEY_COLUMN_USAGE` | 2.9, 1.2 | 3.6, 1.9 | 36, 1.7 |

What still grows is the list of names. `LIKE`, a join's condition, and a condition outside a derived table save nothing.

Milliseconds at e9cc2ec0 and now, beside 2,000 tables, in three alternating runs on two busy cores. Each is a median of five queries, and the last row's of three.

| | Before | After |
|---|--:|--:|
| One table's `COLUMNS` | 1,298, 1,086, 849 | 4.8, 4.4, 4.6 |
| `TABLES` | 324, 182, 275 | 3.0, 3.0, 1.7 |
| `STATISTICS` | 255, 270, 206 | 2.9, 2.5, 1.5 |
| `KEY_COLUMN_USAGE` | 338, 274, 194 | 2.7, 2.1, 2.1 |
| All of `COLUMNS` | 1,200, 903, 691 | **1,835, 1,228, 997** |

**Cost.** Listing all columns took about 1.4 times as long in those runs. A later trial, with 2,000 tables of five columns, did not repeat that:
counting them took 1,365, 1,339 and 1,407 ms before, and 1,368, 1,372 and 1,415 ms after. Both profiles are alike. A third goes to go-mysql-server's
`SchemaForTable`, which searches all columns for each table, and a third to checking each table's expressions.

**Test.** `TestAListingReadsOnlyTheTablesThatItIsAskedFor` in `internal/sql/server`.
