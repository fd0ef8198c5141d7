# Wrong answers that came from the engine

## How they were found

We knew of one: go-mysql-server drops an UPDATE that changes only case under a case-insensitive collation. Its own suite
(about 10,000 checks here) found none of the others. A generator did. It makes tables of all types with small pools of awkward
values, and asks each query twice: once as written, and once inside `IF(..., 1, 0)`, which no index or join method can use.

I expected it to find faults in our index code. Nearly all that it found were in the engine:

| Fault | Mended by |
|---|---|
| `<>` with a fraction on an indexed DOUBLE or DECIMAL excludes nothing | making no range of it |
| a bound is rounded to the column's type, so `>` can lose rows | searching with `>=`, then testing the row |
| two equalities on one binary column panic the planner | making a range of the first only |
| `IN` ignores the collation, compares times as text, and rounds to the first number's type | rewriting it when the plan runs |
| a merge join on several columns goes wrong at a NULL, often to no rows at all | our own comparison |
| a hash join ignores the collation, unless the key is one column of one type | hashing the text by its weights |
| `IN (subquery)` repeats rows under a collation; `NOT IN` forgets NULLs | keeping it a subquery |

Still wrong, and the same in Dolt: `DISTINCT`, `UNION` and `<=>` under such collations. The generator has no aggregates or
window functions, so there may be more.

## Where to mend

- A type whose `Compare` is exact was ruled out by reading: filters use the same types, and the engine asserts on them.
- Analyzer rules were ruled out for most: simple SELECTs, UPDATEs and INSERTs run fixed lists of rules that skip ours.
- The executor's priority builder sees every node of every plan. Most corrections live there. For an UPDATE it swaps the
  target's schema for one with binary collations, after the filters have taken their types.

That swap had a hole. It looked one wrapper deep, and the engine wraps a table twice when it has a virtual column and is
scanned, so such an UPDATE still lost its change. No test showed it. I saw it only because a profile showed another swap not
happening, for the same reason. Both now unwrap fully.

## What Dolt taught

With the same statements, our rows and indexes came out with the same addresses as Dolt's, except in tables without a
primary key. There Dolt was at fault. It does not cut a prefix of a value that is in a blob, and it leaves entries that point
at no row; a search that meets one crashes its server. Such stores can reach us, so we scan instead of using those prefix
indexes, and pass over entries without a row. Its merge of such tables also reported violations that were none, so merges are
compared only on tables with a key.

A prefix is cut by bytes, so under `utf8mb4_0900_ai_ci` the equal texts `élève` and `eleve` keep different numbers of letters.
We search by the letters that always survive, a quarter of the length, and test each row.
