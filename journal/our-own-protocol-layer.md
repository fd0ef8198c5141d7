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
