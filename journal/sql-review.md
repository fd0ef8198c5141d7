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
