# A review of the SQL server and the Dolt edges

The method: about sixty hostile or careless statements, each against a fresh one-node cluster under a 7 GB limit on address
space; 43 statements aimed at another database or branch, as text and through `PREPARE`, with the heads of both compared; and
generated variants of a CSV, a topology and a configuration. The machine was busy, so the times are rough.

## Found and fixed

| What | How it showed |
|---|---|
| Wrong answer | `SELECT COUNT(*) OVER () FROM t` gave 1, and `ROW_NUMBER() OVER ()` gave 1 for every row. The engine starts a partition after each row without columns. Dolt 2.3.0 does the same, so no comparison with it could tell. |
| A write on the wrong branch | `RENAME TABLE` of another branch's table is refused, but through `PREPARE` it renamed the current branch's. The check saw only `EXECUTE`. |
| A write that cannot be read | `JSON_ARRAY` could nest a document past the 10,000 levels that the decoder takes. |
| A read-only session wrote | `SET SESSION TRANSACTION READ ONLY` set a variable that nothing read. |
| Silent misreads | `LOAD DATA` stored 0 for `-` and for a blank in a numeric column. |
| A dead node, by memory | `REPEAT`, `LPAD`, `CONCAT`, `CAST(... AS BINARY(n))`, a wide row, user variables. Sorts and aggregates reached 3 to 4 GB in 6 s. |
| A dead node, by nine bytes | The engine allocates whatever the count in WKB says. Eleven ways led there, a plain `INSERT` among them. |
| A dead node, by the stack | Nested WKB collections; 300,000 tables after `FROM`; `PREPARE p FROM @s` where `@s` is that statement. |
| Clients | `SHOW GRANTS` and four tables of `information_schema` failed. The `mariadb` client took the answer to `PREPARE` for a malformed packet. |
| A password in seeds | See below. |
| Twin branches | See below. |

## Memory

The engine has a memory manager, but recursion, hash joins and windows do not use it, and it fails whichever
statement asks next. Go cannot attribute heap to a goroutine. So the runtime's own limit keeps the heap near `memory_limit`, and a timer
reads the live heap while statements run and stops those that gather rows. With a limit of 1 GiB, a sort, a grouping and a recursion without end
each got error 3170, at a peak of 936 to 1,049 MB resident. With the default limit, 8 GiB there, 100 greedy statements at once on a replica
peaked at 8.1 GiB. All had ended after 9.6 s, 98 with that error, and the slowest fast lookup meanwhile took 0.36 s. A harmless sort that runs at that moment is stopped too.

No timer can catch one huge allocation, so the functions that multiply their input are checked before they run. What outlasts its
statement, user variables and prepared statements, has a limit for each session.

## The mirror's password

The first idea was to leave the notes out of a seed's manifest. Notes are also in the log's segments, which a seed links. So the password is
encrypted instead, under a secret that `init` derives from the authority's key and writes into each primary's key file.

## Branches that differ only in case

Dolt 2.3.0 clones such a pair and reads both as `origin/NAME`, but checks out only one. After `dolt backup restore`, `dolt branch`
fails, and so does a query on either. Finding a twin needs no listing: follow the spellings that some branch begins with, at most
two seeks for each letter of each. The check is not part of the log's compare-and-swap, so a race can still make a pair.

## Sound

- As text, none of the 43 statements touched the wrong database or branch.
- `LOAD_FILE` is refused in a prepared statement and in a default.
- JSON and GeoJSON text and regular expressions have depth limits of their own; a JSON path of 15 million steps did not overflow.
- No variant of the CSV (70), the topology (29) or the configuration (29) was misread. A misspelt role was reported as "0 primaries".
- Reading the commit path, the ref operations, the push and the mirror showed no way to land on a namesake or revive a branch.

## Open

- Planning cannot be interrupted. Forty CTEs that each join the one before twice keep a core busy, in little memory.
- A pattern or a JSON path of 10 to 30 MB takes over 1 GB and 10 s inside one call.
- Statements that are still arriving, prepared statements, and the edits of idle transactions are bounded for each connection, not in sum.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

| | Default |
|---|---|
| Connections | 2,000 |
| Time to log in | 10 s |
| A statement with its parameters | 64 MiB; past twice that, the connection is closed |
| A computed value, such as that of `REPEAT` or `JSON_ARRAYAGG` | the same 64 MiB, or the size of its largest argument |
| A session's user variables | four times that |
| Levels in a JSON document; in a geometry collection | 10,000; 100 |
| Tokens in one expression, such as a chain of `OR`s, or in one `FROM` or `WITH`; lists may be longer | 20,000 |
| Prepared statements on a connection | 16,382, each with 1 MiB of text, and 16 MiB together |
| Views in a statement, nested ones included | 2,000 |
| Tokens in the longest expressions of views within views, together | 40,000 |
| Uses of one table, with each view and `WITH` written out wherever it is used | 10,000 |
| String literals in a row | 20,000 |
| Columns in a table, a result or a `SET`; in a row that `<` or `>` compares | 4,096; 256 |
| Set operations in a chain, where a run of one kind of `UNION` outside a recursion counts as 16 at most | 128 |
| Growth of a clause, with each result written out where its alias or place stands | twentyfold |
| Tables in a join | 200 |
| `BETWEEN` or `CASE` within each other's first operand | 15 levels, or fewer with many `WHEN`s |
| A regular expression | 256 KiB |
| A transaction | 30 minutes, 64 GiB of chunks, and 1,024 savepoints |
| A line in `LOAD DATA` | 64 MiB |

Sorts, groups and joins work in memory. When the node's live heap passes two thirds of
[`memory_limit`](../docs/reference/settings.md#the-process), it stops the statements that have gathered a sixty-fourth of the limit,
with error 3170. If that does not help, it stops all that do such work or handle large values, and then the others.
Fast lookups of small values go on. The same error refuses a statement, a pattern or a JSON text that would not fit once
it is parsed. From half the limit on, it refuses more user variables and prepared statements to a connection that keeps
128 KiB of them. From two thirds on, it refuses all but its end to a transaction that keeps as much in rows, values, savepoints and the record of its reads.
A client that takes nothing for 2 s of a statement that was stopped is cut off. Pages of the change feed share an eighth of the limit, and
end early when that is taken.

`KILL` and `max_execution_time` take effect between two steps of planning, and between two rows or calls. One step or
one row can take long if a statement or its values have many megabytes. A node that is stopping waits
for such a statement at most 4 s past `drain_timeout`.
