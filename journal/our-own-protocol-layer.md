# Our own protocol layer

## The problem

Through real drivers, a bound time of .005 s was stored as .5 s, the date 0001-01-01 dropped the connection, an error under a
cursor became 1105 even after a commit, and `SELECT ':value', ?` counted two parameters. Reading vitess's server showed that
each of these is decided in its private command loop. It turns a bound date into unpadded text before the handler sees it, and
it discards the handler's error under a cursor. It has one cursor for a connection, no `COM_CHANGE_USER`, and it answers a
reset with no status flags. We were already forging error packets beneath it, with a guessed sequence number.

## Options

- Correct it in the handler. A bound time arrives as text of the same type as a client's string, and its declared type would
  let us pad it. But the cursor's lost error and the missing command are out of a handler's reach.
- Rewrite packets beneath vitess. TLS is set up inside it, and the filter would have to parse the protocol anyway.
- Write the server's side of the protocol. This is package `wire`, about 1,200 lines, and it replaced three workarounds: the
  buffering socket, the forged packets, and the probe that told the end of an uploaded file from the end of its connection.

Only the last was built. vitess still supplies the parser, the value types and the constants.

## Decisions inside it

**A cursor is stored whole**, in a file without a name. MySQL does the same, and it is what lets a cursor outlast `ROLLBACK`.
The image has no `/tmp`, so the file is in the data directory.

**An unknown outcome is 08007.** JDBC reads class 40 as a rollback, and MariaDB's driver 2.7 raises a *transient* exception for
HY000. We first gave 08007 to every error 1180, and 08S01 to a statement that is too large, as MySQL does. Three tests then
failed, because Go's driver closes its connection after any state of class 08. That is right for an unknown outcome, but needless
when the outcome is known, so those two cases have HY000.

**latin1 is recoded or refused.** Recoding a whole statement is simple, but would silently change bytes that were meant for a
`BLOB`. A recoded statement is therefore bound once more, and refused if it touches bytes. At first a latin1 session also lost
the direct path. We had guessed that such clients were rare, but MariaDB's C library logs in with latin1: `mariadb-slap` took
7.6 to 9.0 s for 200,000 lookups, against 3.9 to 4.1 s before. Results are now made in UTF-8 and recoded as they are sent.

**A large value waits before it is loaded.** Stopping a statement frees nothing while its write is blocked, so the wait is in the
reader of blobs, which learns the size from the root chunk. Waiting alone would let a few stalled clients shut out all others,
so they are disconnected when someone waits. With `memory_limit = "256MiB"` and 300 stalled clients that each select 8 MiB, the
node had taken 5.1 GB. Its peak is now 309 MiB, and a client that did read got its value after 6.6 s (one run).

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

A node speaks MySQL's client/server protocol, with text and prepared statements, cursors, `COM_RESET_CONNECTION` and
`COM_CHANGE_USER`. It has been checked against MySQL 9.6 through node's mysql2 and MariaDB's JDBC driver, and is also
tested with Go's driver, PyMySQL and both command-line clients. It offers no compression: a client that can do without goes
on uncompressed, and one that insists, such as PHP's with `MYSQL_ATTR_COMPRESS`, gets error 3922. A prepared statement runs in
the database, or the revision, that was current when it was prepared, and its literals keep the collation of that time.

### Character sets

A connection can use `utf8mb4`, `utf8mb3`, `latin1`, `ascii` or `binary`, named at login, by `SET NAMES` or in the
`character_set_*` variables. Any other gets error 1115. The collation that is named at login becomes `collation_connection`.
A login with `utf8mb3` or `ascii` gets `utf8mb4`, and the collation of the same name there.

Text from a `latin1` client is recoded to UTF-8. So a statement with characters beyond ASCII gets error 1235 if it also
deals in bytes, through a binary column or a function such as `HEX` or `LENGTH`, or if they follow `N` or an introducer
such as `_utf8mb4`. Connect with `utf8mb4`, or write the
bytes as `X'...'`. A value that goes straight to a column of text, or is compared with one, is always taken.
In a result, a character that `latin1` lacks is sent as `?`, as in MySQL. One that `utf8mb3` or
`ascii` lacks is an error.

### Cursors

A `SELECT` with a cursor runs to its end at once, as in MySQL. Its rows wait in a temporary file in the data directory,
and outlast other statements and the end of the transaction. A connection may have 64 open cursors, and a node's cursors
may hold 4 GiB together. A larger result gets error 1114: stream it without a cursor.

### Clients that stop reading

Stored values of 128 KiB or more that statements and the change feed are reading may take an eighth of `memory_limit`
together, or one value if it is larger. Commands and Dolt's messages of that size that are still arriving have another
eighth. Further ones wait for room, and get error 3170 after 10 s. While one waits, a client that holds such memory and
has moved less than 64 KiB in 2 s is disconnected. Otherwise a client has `max_transaction_age` to take a long result.

### Errors

Common errors have MySQL's number and SQLSTATE, and the others are 1105. The messages are RelayChain's own, except those
that drivers parse, such as for duplicate and foreign keys. So a program should test the number. A statement may give
other warnings than it does in MySQL. An error can follow some rows of a long result, and the connection stays usable.
`SHOW WARNINGS` lists the first 1,024 warnings of the last statement, or its error, and `@@warning_count` counts them all.

Error 1180 has SQLSTATE 08007 when the outcome of a write is unknown. Drivers treat that as a lost connection, and some
close theirs. When the message says that the write happened, the state is HY000. Never repeat a statement after 1180
without looking. Look on the same connection, or on the same primary with `@@relaychain_consistency = 'latest'`. Such a
read waits until the write has landed or never will, and otherwise gets 1297. `GET_LOCK` waits in the same way.

After any error but 1180, the statement committed nothing. A connection lost during a write is like 1180, but the primary
may not have noticed the loss. So first `KILL` that connection's id, which returns once it has ended, or gives error 1094
if it already has. If that primary has restarted since, the look is final without it. A look on another node may still miss
the write. Without the `KILL` no look is final, as in MySQL: the statement may still be running, or be in a proxy.

The message of error 1290 at a follower without `accept_writes` names the primary. A user's rights are checked at each statement, and a client that does not use TLS by itself needs `--ssl` or the like.
