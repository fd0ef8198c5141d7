# The notes of earlier releases

These are the notes as each release had them, with every mended bug and changed answer. [The changelog](../CHANGELOG.md) has their upgrade steps, and maps these commits to version numbers.

## 10173b19

These are the changes since `62e3f35c`. [The journal](bugs/README.md#found-at-62e3f35c-or-later) has each bug.

### Upgrade steps

- **Check that your backups exist.** Under the systemd unit, a `seed` into `/tmp` or `/var/tmp` was lost when the node stopped. `seed` into a directory must now see that
  directory itself. From another machine, or for a path that exists only in the node's container, add `--unseen`.
- **`promote` needs `--all-named`** unless half of the old primaries are asked, with or without tokens, and for every restore or trial of a backup. Name each replica that joined
  with a token with `--survivor`, or stop it, and add the flag to your scripts. `POST /v1/promote` to a running backup needs `force`.
- `promote` refuses if it could not copy history that a survivor may have, for lack of room, time or an answer. Correct that and run it again, or give it up with `--force`.
- **Give dumps a user of their own:** `relaychain user add dumper --role read-only`. A read lock now [covers its user on its node](../docs/reference/sql.md#dumps), whose other reads get
  error 1297 while mydumper starts, and for all of a dump with `--lock-all-tables`. Two dumps that overlap on one node need a user each.
- **A merge, pick or revert can be refused** across an `ADD` and an unrelated `DROP`, across a copy that converts its values or has only NULLs, across a backfill and a `DROP`, or where both sides have
  moved a column or added it again. That includes the delete of a row with a value in such a column, and a `DROP` beside which another column got its first value,
  or a row's value of the dropped one. Add the flag that the error names, such as
  `'--column=roads.name=name_en'`, or `'--column=roads.name='` for a column that is gone.
- **`dolt_merge` takes its source as it read it.** It has all that was confirmed there before it began, and may leave a write that lands meanwhile for the next merge. If you need that one too,
  stop the source's writers first. A merge still runs again if its source is reset or amended, and fails if it is deleted.
- **`--ours` and `--theirs` take only the cells that conflict,** and keep the other side's edits of the row. A mixed row that breaks a check is refused. A column with `ON UPDATE CURRENT_TIMESTAMP` takes the later time.
  To take a whole row, give it the same values on both branches first. The previews also list rows that would break a constraint, in a new last column `violation`. For that they try the merge, and take up to eight times as long.
- Load `deploy/alerts.yml` again. `status` has the new columns `LAG`, `LINK` and `OWN`, and in its JSON a member that the leader has not heard is `unheard`, not `joining` or `stale`.
- At a primary, a transaction that may write ignores `@@relaychain_max_staleness`, and gets error 1297 without a majority. Use autocommit or `START TRANSACTION READ ONLY` for stale reads there.
- After error 1213 at DDL or another implicit commit, or within a `READ COMMITTED` transaction, send `ROLLBACK` or `BEGIN` before the next write. Until then writes get 1213.
- Dolt before 2.0 can no longer delete a ref or move a tag by a push, nor can any Dolt through a proxy that moves calls between connections. Use the SQL call that the error names.
- `REPLACE ... ON DUPLICATE KEY UPDATE` gets error 1064, as in MySQL. It ran as an upsert: write `INSERT`.
- Turn compression off in clients that insist on it, such as PHP's PDO. They hung, and now get error 3922.
- Error 1235 refuses a `DATE` in `IN`, `ANY` or `ALL` beside a text with a time of day, and a new formula or check that has JSON `BETWEEN` a `BIGINT`, or `COALESCE` of JSON in a `BETWEEN`, or matches or trims bytes in a text
  that is not UTF-8. Write the `CAST` that it names, in older dumps too.

### New

- `accept_writes` lets a relay or replica [take writes](../docs/guides/editing.md), so that a distant editor's statements do not each cross the link. It is off by default.
- `CALL relaychain_publish(REVISION, BRANCH)` commits a state [without its history](../docs/guides/publishing.md).
- The dashboard, `status` and the metrics give the measured lag of each node and name its cause, to a `monitor` too. The chart keeps the last hour.
- [Merges](../docs/reference/tables.md#merges) join schemas that both sides have changed, and follow a renamed table, another collation or a narrower type. `dolt_schema_diff` shows both definitions of each changed table.
- `trust_disks`, which is off by default, lets a majority go on 10 s after a power cut. One `voter vouch` reaches every primary that waits.
- `ST_Simplify`.
- A Dolt client with a request under way counts against its user's `--connections`. `serve --backup` refuses the directory of a running node.

### Quicker

Edits of hundreds or thousands of rows, and their merges, [reach the replicas sooner](../docs/performance.md#real-edits). Merges of busy branches no longer hold each other up, or stall for seconds.
They are fewer bytes on every link. A primary fills its `cache_size` sooner, and takes up to 96 MiB more to build trees while statements run.
It asks for huge pages, so its virtual size starts up to 4 GiB larger.

A minority's slow disks delay no small write. A leader, relay or courier that is short of CPU is left for another, and thousands of busy readers delay changes far less.
In a rush of commits, followers make a leaf only when it is read. That takes a third off a relay's CPU, sends a quarter more bytes, and makes an uncached read of such a leaf three times as slow.

A relay is back on its short cut within 5 s after an import, an overload or an outage, which could take 20 minutes. For that, with `discover`, it keeps an idle link to every primary.
Replicas no longer take their own copies when a courier is late, which could keep their relay's uplink full for good. Many followers join at once sooner.
A node that has missed thousands of changes shows them before it has their data, and a branch that is read does not wait behind a flood on others.
Empty replicas share a first copy of any size, and not only its first 4 GiB. A node that catches up no longer makes its upstream read the history that it already has.

A search by place no longer reads shapes that lie elsewhere. For that a node keeps boxes in `cache_size` and in a temporary file, which takes at most a tenth of the free disk.
Spatial indexes serve joins, subqueries, `OR`, bounds on a distance and `ORDER BY ST_Distance(...) LIMIT`. `->>` and its like read a document without parsing it.
Reads by key stay quick with a tag, a comment or a list of up to 4,000 keys. Sorts with a `LIMIT` and totals decode only what they need.
`dolt_log` finds a hash or its newest commits without reading the history, and `information_schema` reads only the tables that a query names.
The first search of an index under a Unicode collation no longer reads it whole after each start. A table's first generated key no longer reads every branch. `verify` reads a cold disk in order.

### Mended

| Area | What went wrong |
|---|---|
| Merges | A value was lost, or landed in another column, after a column was copied, rebuilt or replaced. `--ours` could then leave out the other side's new rows, and `--column=TABLE.OLD=` put old values into a column that was added again |
| Transactions | Two could both hold a lock row, so racing copies of knex ran a migration twice. A renamed table generated `AUTO_INCREMENT` values again that another node had given and rolled back |
| Disks | A failed sync of the Raft log was trusted after a restart, and so was a large commit's failed write |
| Backups | A stalled connection hung `seed` and `restore`. An interrupted `restore` began again, and now goes on from what it has. The image could not serve a backup |
| Promotion | It could miss a joined replica, or give up history in silence, also while no relay answered. A cluster's first token no longer needs every node to be in touch |
| Dumps | A worker in another process could tear one. `--routines` left out Dolt's stored functions, and procedures that were written under `ANSI_QUOTES`. `FLUSH TABLES WITH READ LOCK` under `LOCK TABLES` locked nothing, and now gets error 1192 |
| Dolt | A push on write could delete a branch. A push could fail while another of the same commit finished |
| Clocks | A lone primary took a slewed clock for an unchanged one |
| SQL | After a comment that began with `/*/`, code for a later MySQL was run. Bytes were compared with the UTF-8 of a text in another character set. A subquery's text lost its time of day beside a `DATE`. A pool kept its connections to a stale node, whose pings now fail. `COALESCE` of JSON in a `BETWEEN`, and half a code unit of UTF-16, differed from MySQL. A spatial index was listed as `BTREE`. The count of warnings stopped at 1,024 |
| Reads | A primary that had just lost its disk failed those that followers passed up to it |
| Links | A node that listens on all addresses sent datagrams from another than the one that was called |

The benchmark's `changesets` take `--no-merges`, `--one-branch` and `--replicas 0`, and report the CPU for each and where the time goes. A tenth of its other queries are now windows of a map: say `--windows 0` to compare with older figures, or to use an older `--dir`. With `--system postgresql` the changesets now need PostGIS, and get the readers of `--queries`.

For developers: `make soak` searches for rare failures, and `make test` takes the simulations' order from the Go sources. The simulator's `-order` is now that of `go run ./test/suite`.

### Additions to formats

None needs a step, and earlier releases cannot read the first two.

- A bundle in a log may end with signposts or name its leaves, an entry may have its bundle's hash, a patch may have coordinates as decimal steps, and a follower's pack may have a leaf's script.
- The Raft log may have several joins in one command, a merge's guard on its source, and the tickets of followers that take writes.
- A commit may end in `RCL2`. An earlier release, as at a partner's mirror, takes it for Dolt's, so its merges are slower and more cautious.
- A table of 2,048 rows or more with an index under a Unicode collation gains a seal of 20 bytes, so its hash is not the one that Dolt would give the same rows. The `ALTER TABLE` that adds its first such index builds the others again.
- A primary's milestone in `/dev/shm` has grown. An earlier release takes it for a reboot.
- A node keeps a file `NOTEBOOK`, which may be deleted. A database with over 3,000 branches gains the property `census`, and one entry in every 1,024 for it.
- A squash may have lines that begin `Copied inexactly:` in its message, and a publication a `Source stamp`: keep them.

## 62e3f35c

These are the changes since `49fb151c`, and all mend bugs. [The journal](bugs/README.md#found-at-49fb151c-or-later) has each.

### Upgrade steps

- **Take dumps again** of tables with CR or zero bytes in their definitions, `VECTOR`s, the greatest `FLOAT`, or an `ENUM`'s `''`. Those did not load rightly.
- **Restore or `verify` the backups that you keep.** `seed` now checks and repairs each copy, so it takes as long as `verify`, and exits with 1 if damage remains.
  To a bucket, it also reads back what the backup shares with earlier ones. `restore` of a path needs the right to list it.
- `restore` of a path refuses, and `seed` exits with 2, once a cluster has been seeded there after a promoted copy of it. Give a drill its own path.
- `forget --undo '*'` leaves tokens revoked. To bring those back too, undo `'token.*'`.
- After removing a user, say `wait --whole`, which also counts a primary that is cut off.
- `serve --backup` lets in a `root` without a password only from the account that runs it, or from the machine's root.
- An index that an earlier release wrote with swapped keys, after an `ALTER` in Dolt, is refused by name. Drop it and make it again.
- So is a text that an older unique index on `IFNULL`, `IF` or `CASE` cannot tell from one in another letter case. Make that index again.
- Give an older check or formula with `CASE a_text WHEN ...` again, so that it matches every spelling of an equal text.
  So too one with an `INTERVAL` of a float, or with `LEAST` or `GREATEST` of a date and a text, if it should compute what a query does.
  Loading a dump of `49fb151c` gives each formula again. To keep the values of one that rounds or spells a float, take the dump after the upgrade.
- As in MySQL, `CONCAT(IFNULL(a_float, 0))` and `CONCAT(MAX(a_float))` have all the digits of a double, and a `DATETIME` parameter in a text has six. `CAST` them for fewer.
- As in MySQL, the variables of a `LOAD DATA ... CHARACTER SET binary` are bytes. `CONVERT` one before `UPPER`, `LEFT` or `JSON_OBJECT`.
  Those of another load have the collation of its character set, or else the database's. Say `COLLATE` if case should count.
- `LOAD DATA` keeps the CRs of a file that mixes LF and CRLF, if its last field is a text. Give such a file one kind of ending first.
- As in MySQL, a bare number for a JSON column gets error 3140, and literals of two tied collations error 1267. Send a text, and say `COLLATE`.
- Make older views again with `CREATE OR REPLACE VIEW`, so that they keep their meaning when a table gains a column.
- Pushes by Dolt's `@@dolt_replicate_to_remote` are refused. Follow such a server with `mirror --follow`. A `dolt push` of a delete or a
  tag must be run again if its node restarts in the middle.
- A cluster's first token is refused while a node that could be promoted is out of touch. Bring that back, or `forget` it if it is gone for good.
- `promote` of a new follower needs `--force` if no survivor fills in its log, and an absent or lagging relay may need that. So does that of a relay
  that lacks history while a primary survives. `wait --whole` also waits until relays and primaries have copied the history, so allow it more time.
- Restoring a cluster that has had tokens needs `promote --all-named`. First stop the joined replicas, or name them with `--survivor`.
- After a reboot of most primaries, the group also waits for one follower that was in touch and current before it, or for `voter vouch`.
- A stale node obeys no admin of the cluster. To seed, verify or collect there, use an account of its own users file.
- If most primaries' directories were copied and their machines restarted, the group waits for every follower, or for `voter vouch`. Without followers it needs the latter.
- A joined replica heeds a higher `max_staleness` only once the leader has recorded it, so raise it before an outage.
- `UNLOCK TABLES` gets error 1213 if a possible worker has read past the read lock, and so does that worker if the holder disconnects. The workers of a parallel dump must say
  `START TRANSACTION WITH CONSISTENT SNAPSHOT`, in the process that holds the lock. They get error 1297 on another node that is past the lock,
  and once that process has written on the lock's node, or, if that is a primary, on any.
- `UNLOCK TABLES` of a global lock or a parallel dump also gets error 1213 if it cannot ask every follower, as while the primaries are down. `FLUSH TABLES WITH READ LOCK`
  waits until a follower that has just died would be too stale. `mysqldump` and a lone consistent snapshot need nobody.
- Run `gc --full` on an archive to have its status name earlier gaps, and on any node to shrink what was stored whole.
- `POST /v1/promote` needs `"force": true` in a cluster with other nodes, and gives `electorates` in place of `group_size`. A row of the feed whose formula fails has `null`, and the reason in `unreadable`.

### Now refused

| What | Error |
|---|---|
| A transaction that raced a new child row, changed foreign keys, a replaced table, or duplicates that its load skipped; one whose protected diff, log, tag or list of refs has changed; a cursor whose user's grants have changed | 1213 |
| One that writes a database, and reads another's history under `SERIALIZABLE` or a lock | 1235 |
| Near `memory_limit`, all but the end of a transaction that keeps over 128 KiB | 3170 |
| Another spelling of an equal text under a unique `TEXT`, expression or prefix. A new key in an old unique index that mixes those: make it again | 1062 or 1235 |
| Bytes that are no text, in or beside a text column. Say `BINARY` | 1366 or 3854 |
| JSON beside a date parameter; a quoted variable's name with odd signs; a new check or formula that compares a member or a `TIME` with a date | 1235 |
| A new check or formula that compares a member with a fraction in `CASE` or `NULLIF`. Use `=` | 1235 |
| JSON `BETWEEN` texts, or compared with bytes. Take its text with `->>`. A new check or formula that compares an `ENUM` with bytes in `BETWEEN`, `CASE` or `NULLIF` | 1235 |
| An `ALTER` after which a formula would differ from a query | 1235 |
| `AS OF`, `undo` or `seed --at` a time whose changes a restore lost, or at which a lone primary's clock differed from its followers' | refused |
| A negative `LIMIT ?` | 1210 |
| MySQL's `mysqldump --all-databases`, and any dump whose node cannot list the tables. Those were empty, and ended with success: check yours. Say `--databases` | 1235, or the node's error |
| A push with a row that breaks a check, a commit that hides a drop, or a rebase that lost an old commit's edits | refused |
| A merge or pick of an edit or a new value whose column was made again, or emptied by one commit of Dolt's, or dropped twice and restored by Dolt or an earlier release. `--ours` or `--theirs` settles it, but leaves out no new row for such a commit | a clash |
| A subquery's alias that would hide an outer one in another letter case; a latin1 client's text beyond ASCII after `N` or an introducer | 1235 |

### Mended

| Area | What went wrong |
|---|---|
| Transactions | Writes that got OK vanished after a failed `BEGIN`. Cascades missed racing children. Named locks moved a snapshot, were taken twice, or stopped a branch. Picks and fast-forwards starved writers |
| Merges and diffs | Values were lost or swapped after renames, copies and reloads. A dropped foreign key came back beside a rename, and a dropped column could hide a delete in a table without a primary key. The same migration on both sides, unnamed foreign keys on both, or a wider type, was refused. Diffs hid foreign keys and commits |
| Parameters and names | Numbers sent as texts lost digits, and dates and BLOBs their types. A column could capture a variable. Names with `İ` were missed |
| Indexes, loads and functions | After an `ALTER` in Dolt, an index could give other rows. `LOAD DATA` and latin1 clients changed some bytes. Frames over a `TIME`, `FOUND_ROWS` and bit aggregates were wrong. Times in the history tables ignored the session's zone, and now follow it |
| Backups and archives | A damaged, partial or older copy could stand for its path. `verify`, a second resync or a lost file of the index cost an archive its past, and a replica's promotion could leave a gap in it or resync it. A restore drill could stop the living cluster. Rot in a bucket, or in a backup's garbage, went unnoticed. `serve --backup` refused a directory that was still filling in |
| Disks | A full follower never recovered, or not after a branch was reset. Copies, backlogs and collection stored many times the data |
| Primaries | A big commit was refused while a quiet leader's disk stalled. Two stalled disks ended all reads if one was the leader's. A repair could hang a voter, and damage could empty one that the group needed, or block a replacement. A backlog could fill its disk or memory. One that is killed while another is down now mostly returns by itself |
| Promotion and mirrors | A relay whose disk was full of history could not be promoted. `promote`, `forget` and `wait` overlooked nodes. Two unrelated promotions both took writes. A promotion, also of a new replica, pruned the relays' history, or resynced one that was away. A mirror followed a quick restore, and paused needlessly. `undo --by` missed refs |
| Rights | A relay's key could give its followers a false history, so the primaries now sign it. A namesake saw another account's sessions, or a dropped database. A removed admin could export a stale node. A token outlived its maker's password |
| Links | A slow courier, a flood over many branches or a full link made sound nodes stale. A starting node waited for a paused relay, and a damaged one could not borrow another. Relays in a cycle could swap upstreams for ever. Primaries refused plain reads while disks stalled, after a pause, or while a leader on narrow links sent a huge entry |
| SQL | `@@warning_count`, `SHOW ERRORS`, `INSERT ... SET k = 20, v = k + 1` and updatable results failed. Quotients of parameters lost places, and dumps the comments of some tables. Many rare expressions differed from MySQL's |
| Clocks | A lone primary's wrong clock misled `undo` and `AS OF`, although its followers had the right time |
| Memory | Open transactions, consumers of the feed, or one paused client could kill a node |

### Additions to formats

None needs a step. A path in a bucket may have objects `rivals/EPOCH`. New entries end with a signature of 64 bytes. An archive keeps `MANIFEST.spare`, and each follower `DISTRIBUTORS`. The manifest and the roster have more optional fields, and a milestone has a checksum and names the replicas that serve without proof. Commits that merges must read have a
mark. A squash, pick, revert or amend may have lines that begin `Perhaps dropped and added again:`, `Carried over:`, `Brought back:`, `Reverts:` or `First default:` in its message: keep them. A counter's gaps are in the property
`auto-increment-gaps/TABLE`. A lone primary's note of its progress has version 3 while no other clock has confirmed its last entry.
It may record a doubt in the cluster's properties `clock-slow-…`, and in the file `CLOCK-DOUBT`. A root that is served to Dolt lists the epochs and setbacks.

## 49fb151c

### Upgrade steps for operators

- Open `peer_port` for UDP too, on primaries and relays. Where it is blocked, links keep to TCP and are slower.
- Relays take commits of up to 8 MiB straight from the primaries where that is quicker, so those send more between
  regions. `discover = false` keeps them to the listed tree.
- After a reboot of most primaries, the group waits until over half of the relays have reported, or for
  `relaychain voter vouch`. New containers count as a reboot, unless they mount the host's `/dev/shm`.
- `promote` asks for more. In a cluster that has had tokens it needs `--all-named`, once you have named the joined
  replicas. If a write in doubt came through another primary it needs `--in-doubt keep` or `--in-doubt aside`.
- Restoring a backup that a release up to `9cc68fa` made of a follower ends all earlier tokens, and shuts out every node
  that `--admit` does not name. `promote` asks for `--admit` for any follower's data that could be such a backup.
- `wait` passes `max_staleness` after a promotion at the earliest, since a replica that nobody knows could still answer.
- A mirror pauses if its source both collected and lost or forced a ref while the mirror was not connected, since a
  restore leaves the same files. It also pauses if a branch that Dolt clients have fetched from the cluster is deleted at
  the source, and soon checked out there again from a remote. Check the source, and run `mirror --follow --yes`.
- Let the replicas of a region reach each other's `peer_port`. They take no second feed from another region unless they
  list it, so the loss of their only relay costs about a second of lag. List a far spare if that is too much.
- A joined replica heeds `serve_without_proof` only once every node that could be promoted has recorded it.
- `min_history` defaults to `"auto"`: seven days, or one while a node's disk is filling. So deleted data stays for a week.
  For the old behaviour, set `min_history = "1d"` on all primaries.
- After SIGTERM, a node whose `/readyz` has lately been asked serves on for `stop_notice`, which is 7 s. A script that
  polls it can ask `/readyz?only_asking` instead, or send SIGINT.
- Load `deploy/alerts.yml` again.
- `status` exits with 2 for a node that is `full` or `overloaded`. A full node gives the change feed and Dolt clients 503.
- `SHOW STATUS` no longer lists the variables that were always 0.
- `relaychain bench` is now `relaychain-check bench`, which `make build` puts beside it. In place of
  `relaychain-check bench-postgresql`, give it `--system postgresql`.

### Upgrade steps for programs and schemas

- The collation that a client names at login counts, as in MySQL, so for most clients `'a' = 'A'`. A column still decides
  beside a literal. For the old behaviour, run `SET NAMES utf8mb4 COLLATE utf8mb4_0900_bin`.
- A mix of collations that MySQL refuses gets error 1267, 1270 or 1271, where it got a guess. Write `COLLATE`. The
  likeliest is a `utf8mb4_0900_ai_ci` column beside a variable or a `CAST` under Go's driver: give that
  `collation=utf8mb4_0900_ai_ci`.
- The literals of an older view have its database's collation for every reader. Make the view again to choose another,
  or to get MySQL's names for its results.
- A new check, default, generated column or index is refused if a query would compute it otherwise, such as `UPPER` under
  `utf8mb4_turkish_ci`. Existing tables stay writable, and their dumps need the `COLLATE` that the error names.
- Comparing a JSON value with a date or a time gets error 1235. Write `j->>'$.day'`, and before the upgrade change any
  check, generated column or view that has such a comparison.
- The bytes of `CHAR(10)` or `UNHEX(...)` take the collation of a text column beside them, as in MySQL, and get error 3854
  if they are no text. Write `BINARY name` to work on bytes.
- `ADDTIME`, `CAST(... AS TIME(3))` and the like have MySQL's digits. `CREATE TABLE ... AS SELECT` of one can make a column
  that Dolt before 2.4.0 cannot read.
- A `TIME` beside a text column is compared as a text, and `FIND_IN_SET` heeds trailing spaces, as in MySQL.
- In geographic systems other than 4326, a shape's raw bytes have the longitude first, as in MySQL. WKT and WKB are
  unchanged. Shapes that were loaded as MySQL's bytes show mirrored in `ST_AsText`, and now in map tools too: mend them
  with `UPDATE t SET g = ST_SwapXY(g)`. Do the same after loading a dump that an earlier release made of right ones.
- While a majority's disks stall under a write, `latest` reads get error 1297, and so do reads at primaries that have no
  bound of their own. So does a long query beyond 128 for each core, and a scan of all of `relaychain_log` on a node that
  is still filling it in.
- A busy or distant leader that has just lost its majority gives error 1180 for some writes that got 1297. Settle them
  with [a look](../docs/reference/sql.md#errors).
- `--author` no longer sets the committer, which is always the login. Read `author` in `dolt_log`.
- A new check, formula or unique index ignores trailing spaces wherever a query does, as for `doc->>'$.name'`. Existing
  tables are unchanged, but their dumps load under the new meaning, which may refuse a row.
- `LOCATE` and `FIND_IN_SET` match letters as MySQL does. Rebuild an index on such a formula under a Unicode collation.
- The first search of an index under a Unicode collation, such as `utf8mb4_0900_ai_ci`, reads all of it after each start,
  since Dolt 2.7.8 and later can misplace its keys. One with more or fewer entries than rows is refused: make it again.
- `AS OF` and `undo` refuse a time that wrong clocks or a resync have left in doubt. Name a position.
- `dolt push` is refused if it brings a value that an `UNSIGNED` fraction, a `DOUBLE(8,2)` or a `TIME` cannot hold, or a
  merge that dropped a change of such a type. The error gives the repair.
- `dolt rebase` drops the edits of a `dolt_commit('-A')` of an earlier release that also owns earlier writes. Merge such a
  branch. Push on write (`@@dolt_replicate_to_remote`) is unsupported: use `mirror --follow`.

### New

- `history` makes a relay an archive. `AS OF`, the change feed and `undo` reach as far back as it goes.
- `seed --at` backs up a past moment. `seed s3://...` and `restore` use object storage. `serve --backup` opens a backup to
  SQL clients and to `dolt clone`.
- `undo --by USER` takes back one user's changes, and lists the refs that others have built on.
- `relaychain voter lead` hands the lead over, and no write fails. A leader that is told to stop does so by itself.
- A node that is told to stop fails `/readyz` first, so a rolling restart behind a balancer loses no new connection.
- `mirror --max-staleness` gives a mirror its own bound, and an alert fires before that runs out.
- The role `monitor` reads the status and the metrics, and no data. Prometheus finds all nodes through `/v1/targets`.
  `deploy/` has files for HAProxy and Prometheus.
- `relaychain user limit` bounds a user's connections, statements and their time. A full node keeps a connection for an
  admin, and its status names who fills it.
- The setting `slow_query`, and histograms of lag and of statements' times.
- With `require_tls = false`, clients that have no TLS, such as GDAL, can log in with a password.
- Mirrors and pushes take what Dolt writes up to 2.9.1: padded journals, its order of keys, descending indexes and
  `TIME(3)`. Those releases were read and imitated, and only 2.3.0 was run.
- Relations, measures, GeoJSON and the spatial index work in every geographic system, and all of MySQL's are known.
- Parallel dumps, such as mydumper's, are of one position. `SHOW STATUS` counts uptime, connections and statements.
- `promote --survivor-user` gives the survey a second login.

### Faster

[Performance](../docs/performance.md) has the figures, and a new benchmark of edits that are shaped like OpenStreetMap's.

- Far links carry datagrams with repair packets, so a lost packet costs no round trip, and BBR is not needed. The status
  says which way each follower's link uses. `datagrams = false` keeps a node to TCP.
- A commit travels as a patch of its trees, in about a fifth of the bytes. The same `max_log_bytes` keeps more history.
- Replicas pass long entries and shipments on to each other along a fixed tree, which spares their relay's uplink.
- Inserts, upserts, and updates and deletes by primary key skip the parser and the planner.
- A merge costs what its branch changed, however old that is. Commits of Dolt or of earlier releases are still read one
  by one. Merges and statements that clash no longer hold their branch for a round of the primaries.
- With primaries in three regions, a write at the leader takes one round trip.
- The index of chunks keeps up with a fast intake, and cold reads of many clients overlap at the disk.

### Under strain

- A region no longer collapses after a burst or the loss of its relay. Replicas stay with a near relay that makes
  progress, and what must come from another region crosses once, by way of one of them.
- A writer that outruns a link no longer delays other branches. Writers are slowed, by at most a
  second a write, while most relays are over 3 s behind.
- Queries and change feeds no longer delay replication, writes or point reads.
- An `ALTER TABLE` no longer holds up the other writers of its branch, and many reverts no longer hold up an editor.
- A primary takes the rest of a big commit from whichever other is quickest, and no longer waits on a narrow link.
- A big commit is no longer refused when two primaries have brief faults in turn.
- Writes go on within 3 s when the leader's large packets are dropped.
- A follower that restarts goes on with every big commit that was arriving.

### Fixed

These could lose data, or stop the cluster:

- A mirror followed some restores of its source, and missed deletes behind Dolt 2.5.0 or later.
- Primaries that were all rolled back whole took writes on the old data.
- A promotion passed over a joined replica that had more, or landed a write that had been refused.
- One wrong clock made `undo` take back confirmed writes.
- A node whose files were deleted went on confirming writes. `seed s3://...` made a local folder.
- A write that was damaged in its primary's memory was confirmed.
- A log collector that stalled or ended stopped the node.

These gave wrong answers:

- `AS OF` a time included a write that reads at that time did not show.
- A write of a named lock's earlier holder could land under the next.
- A relay's word was taken for a follower that had never signed.
- A loop through a Dolt server could bring a deleted branch back.
- A merge joined edits to the rows of another table of the same name, and a renamed table generated a key twice.
- A `TIME` was always later than a date, so `WHERE closes > NOW()` gave every row.
- `CONCAT`, `CAST` and `LIKE` rounded a value with further places that Dolt had written into a `DOUBLE(8,2)`.
- `verify` passed a backup that `promote` would refuse.
- Texts beside dates, times or bytes, and some Japanese and Chinese ones, compared otherwise than in MySQL.
- After a promotion, `wait` could pass without a replica that had joined with a token.
- A shape that is cut at the date line counted as invalid.

## db34dfc

These are the changes since `9cc68fa`. They mend bugs, and [the journal](bugs/README.md) has each. Some mends
[cost speed](what-the-fixes-cost.md).

### Upgrade steps for operators

- Let each primary write beside its configuration or its data directory, for a file `*.reached`. Otherwise it does not
  start.
- An imported password stops working in the nodes' users files when the cluster changes it or removes the user. Remove
  from the files any password that was changed before the upgrade.
- Data directories and backups are closed to other accounts of the machine. A backup agent needs the node's group.
- A database cannot be created whose name equals another's in lower case (`İz` and `iz`). If you have such a pair, a
  grant that names either opens neither. Copy one to another name and drop it.
- Users of the cluster can no longer read past `max_staleness` (by `@@relaychain_max_staleness` or by hash) unless the
  node has `max_staleness_cap`. Set it where that is wanted.
- A restore of a `seed` backup, or of a primary's directory, ends every listed token. Add `relaychain token` to your
  steps for a restore.
- A repeated single copy that creates a branch needs `--yes` once the log no longer reaches the database's beginning.
- A mirror that is paused or without its source for over `max_staleness` is now stale: every node refuses its branches
  and tags (1297) until it catches up or `mirror --stop` is run. Reads by hash, a connection's own
  `@@relaychain_max_staleness`, `serve_without_proof` and an admin's fetch still work. A mirror of a stale mirror, or of
  a node that answers without proof, grows stale too. Plan for this before maintenance of a Dolt source.
- Without a majority, `promote --node --yes` refuses an account that was imported into the cluster. Use `--config`, or
  an account that was added to the node's file after `user import`.
- `promote` refuses, without `--force`, while a follower that a surviving primary knows of is named by neither `--dir`
  nor `--survivor`. Name the replicas that joined with a token.
- `mirror --follow` needs `--yes`, and the `mirrors` setting pauses, if the source lacks the database's default branch.

### Upgrade steps for programs and schemas

- `dolt_commit` without `-a` owns only its own connection's autocommitted writes, and is refused if another's lie among
  them. Pass `-a` if a pool writes on other connections. `dolt_diff_T` lists such changes once.
- What a writing statement read is checked when it lands: `INSERT ... WHERE NOT EXISTS` inserts once. An `INSERT ...
  SELECT` from a busy table inside a `REPEATABLE READ` transaction may get 1213; read the source `AS OF 'HEAD'`, or use
  `READ COMMITTED`.
- ONLY_FULL_GROUP_BY is checked as MySQL checks it, and an ambiguous name in a grouped join gets error 1052. A query
  that relied on the laxer check needs ANY_VALUE() or a table name.
- Errors 1062, 1451 and 1452 have MySQL's words ("Duplicate entry 'x' for key 't.k'"). A program that matched "duplicate
  primary key given" must match the number or the new words.
- A default, generated column or check with 1e0-style literals, ESCAPE or (x IS NULL) as an operand that an earlier
  release stored has lost that part; declare it again.
- A column `JSON DEFAULT NULL` that a row left out used to get the document null. Mend such rows with `UPDATE t SET j =
  NULL WHERE JSON_TYPE(j) = 'NULL'`, where no such document was meant.
- A stored generated column keeps the values that it was given. Drop and add again those that use an expression that is
  corrected here.
- Under `utf8mb4_0900_ai_ci` and the `unicode_ci` and `unicode_520_ci` collations, `'ß'` equals `'ss'`, `'œ'` equals
  `'oe'` and combining accents and control characters are ignored, as in MySQL: in comparisons, joins, groups, sorts,
  unique keys and foreign keys. Stored keys keep Dolt's order. A unique key may therefore hold twins, such as `Maße` and
  `Masse`, which `SELECT GROUP_CONCAT(k) FROM t GROUP BY k HAVING COUNT(*) > 1` lists. A search, `UPDATE` or `DELETE` by
  one spelling meets both, and a copy or a dump of the table fails to load with 1062. Change or delete one of each pair,
  by `WHERE k = BINARY '...'` or by another key.
- An index on a `utf8mb4_0900_ai_ci` column no longer serves `ORDER BY`, `MIN`, `MAX` or fast lookups (as under
  `utf8mb4_general_ci`). `ORDER BY name LIMIT 10` reads every row. The default collation is not touched.
- The variables and parameters of a stored procedure have their declared types, and start as NULL as in MySQL (they
  started at zero, as in Dolt: give such a variable `DEFAULT 0`). Handlers with a `BEGIN ... END`, and `RESIGNAL`, run.
  Computed result columns are named by their text.
- The collations of languages, `utf8mb4_0900_as_ci`, the `_as_cs` ones and `latin1_german2_ci` compare and sort as in
  MySQL (`'ü'` = `'ue'` in the German phone book, `'aa'` = `'å'` in Danish, `'Ab'` before `'ac'` under `_as_cs`). Their
  indexes no longer serve `ORDER BY`, `MIN`, `MAX` or fast lookups; under `_as_ci`, `_as_cs` and languages with letters
  such as `ch`, a range or `LIKE` reads all keys with its first letter. Two stored spellings that are now equal in a
  unique key stay readable, as twins.
- A missing column named like a system variable, such as `version` or `timestamp`, gets error 1054. It was read as that
  variable.

### Promotion, voters and disks

- Primaries whose data directories are all older copies wait for `promote`, and no longer take writes. They know by a
  file `relaychain.toml.reached` beside the configuration, or else `data.reached` beside the data directory. Do not
  restore it with the data.
- `voter remove` is refused, and a replacement waits, while a majority of the remaining voters is still fetching
  confirmed data.
- A damaged follower keeps its old files in `data/damaged` until it has copied afresh, as a primary does; after a
  promotion they stay as `data/damaged.before-EPOCH`. A node that has stopped at a fork or has no leader does not copy
  afresh.
- Damage to Raft records that are already applied, or an unreadable sector there, costs nothing. An only primary with
  other damage to its Raft log exits.
- `verify --config` and `promote --config` refuse a directory that has no store; `verify --data` calls a store with no
  entry no backup. `verify --config` collects nothing on a voter whose Raft log has unapplied writes.
- After a promotion, positions go on at the epoch's 16-digit number (entry version 3; upgrade every node before you
  promote). A lost position is refused by `@@relaychain_min_position`, the feed (409), `relaychain_log`, `wait` and
  `undo`, with no epoch needed. Keep positions in 64-bit integers, and do not count entries by subtraction: the feed and
  status list `holes`. `log --last N` counts entries.
- `promote` counts and keeps all of a voter's Raft log, also past a commit that it lacks. Without `--force` it now
  refuses if no other node was asked (give `--dir` or `--survivor`; a restored backup needs neither), or if the node is
  empty, has `data/damaged` or has a damaged Raft log. `promote --node` needs that node upgraded. It compares voters by
  their Raft terms, and refuses if a running voter does not say what its Raft log has (use an account of the users file;
  beside a voter of 9cc68fa, `--force`). Its plan names the position that is really kept, and counts the writes in doubt
  apart (`in_doubt`).
- An interrupted `promote` can be run again from any point, and the node does not start until then. `init --renew` keeps
  a promoted node a primary.
- A backup that is promoted on a spare machine no longer stops the living primaries. Old primaries stop as soon as any
  follower of the new epoch lists them.
- After any promotion `AUTO_INCREMENT` skips to its ceiling; a default branch that it deletes is not replaced by
  another.
- A lagging primary reports the new finding `behind`, and no longer `no_quorum`.
- A former primary that is added again gets its vote only once it has the data. `voter add` of a member no longer
  cancels its replacement of another.
- The plan of an `undo` objects to a commit that a promotion lost.
- An unreadable sector counts as damage everywhere: the index heals from parity, a pack from another node. Repairs ask a
  node's present sources and the group's members.
- `wait` counts a silent joined replica until it is too stale to answer, also after an election or a restart of the
  primaries.
- `wait --whole` needs a fresh report from every follower, so it does not pass while one is stopped.
- A primary whose store cannot write (inodes, quota) refuses writes with 1297 and goes on reading. A full voter goes on
  reading while its own data does not grow. Kept shipments take at most an eighth of the spare room.
- A cursor gets 1114 if its rows would leave under a quarter of the disk, or 1 GiB.
- `voter replace` works on an only primary. A node that has stopped at a fork can be seeded even if it lacks data. An
  interrupted first copy or snapshot goes on from its last whole commit.
- `wait` with no position, asked at a leader that had just been deposed, could exit 0 for an old position. The leader
  now asks a majority first; the status JSON has `cluster.unconfirmed` if none answered.
- Relays that list only each other are reported as a `cycle`.
- After a cold start the primaries hold back reads and writes until every follower has reported, for at most 2 s. So a
  running follower stops primaries that were all rolled back before they answer. A cluster that has data and no follower
  waits the whole 2 s.
- `promote --dir` enrols the followers that are down too, so `wait` counts them; `forget` those that are gone. It
  records the epoch in `DIR/last-epoch`, so a later promotion wins whatever the clocks. Give `--dir` when you restore a
  backup.
- `seed` of a node that is cut off or was removed still makes the copy, but says so and exits with 2.
- A data directory has a file `EPOCH` after a promotion, so damaged data of the same epoch is dropped once copied again.
- A full voter no longer stops writes if a majority's disks hold an eighth (or 256 MB) more than its own.
- A voter with no room for a snapshot beside its old data empties itself and copies afresh, once all voters are in touch
  and a ready majority has saved all that it has.
- A power loss while a group of two or four gains a voter no longer needs `promote`.
- The temporary files of large writes, pushes and mirrors leave a quarter of the disk, or 1 GB, free; a statement or
  push that needs more is refused.
- An upgraded follower gets the data that it lacks from an upstream of 1252a5d.
- A distant voter keeps up with a stream of commits over 256 KiB, and after an outage takes them as one copy.
- A primary repairs a damaged chunk from a relay if no other primary has it, so it may dial the relays.
- A joined replica that has been out of touch for `max_staleness` joins again before it answers, so `wait` cannot pass
  it over.
- A write that meets a full disk or a used-up quota at any step gets error 1297, where some steps gave 1105.
- A voter that has a majority reads the latest position also for a connection with its own `@@relaychain_max_staleness`,
  during an election too. In the first 5 s without a majority such a read waits.
- In a cluster that has tokens, `wait` passes only once `max_staleness` (or the cap) has gone by since a promotion,
  because joined replicas may be unknown to the new primary.
- `promote` refuses, without `--force`, a data directory with a file that is cut short, and a `--survivor` that answers
  as no node's HTTP port does or whose host name is unknown.
- `up` resumes a cluster from which a voter was removed.
- Root's `promote`, `verify` or `serve` gives the data directory's owner what an interrupted one left.
- `seed` of a node that has stopped, at a fork or after a promotion, makes the copy and exits with 2.
- `up` leaves down the primaries whose data is from before a promotion.
- After a follower is moved or its machine reboots without an orderly stop, and after `forget --undo`, `wait` waits
  until the first process is too stale to answer.
- `promote` refuses, without `--force`, while a primary or an upstream that was not asked runs at an address that a
  survivor knows.
- `wait` counts a silent joined replica that has `serve_without_proof` until it is forgotten.
- `promote` refuses, without `--force`, to give up a commit of a ref that a running replica has under `keep`.
- A follower that crashes while a big commit is arriving, and has its entry, keeps all but the last 30 s of it.
- A commit that a promotion gave up, and that was pushed again, is copied to new nodes. A store that has missed one
  fails `verify` until that entry is pruned.
- `seed` refuses a path that leads into the node's data directory through a symbolic link.
- `promote` refuses, without `--force`, while a node takes connections and does not answer.
- A new node answers `AS OF` a time between the last pruned entry and the next, as the others do.
- A follower of a backup on trial no longer stops the living primaries when it discovers one of them.
- Of three primaries, one can be stopped (SIGTERM) and started while another is down: the group goes on. After a crash
  it still waits for the third. A primary's stop takes two round trips more, and up to 3 s more beside primaries of an
  earlier release.
- If a promotion forces a ref back for want of its commit, `@@relaychain_min_position` and `wait` refuse the positions
  from that commit's entry up to the promotion.
- The pause of `wait` after a promotion also applies if replicas joined by tokens of 9cc68fa, or by tokens that have
  since ended.

### Rights and decisions

- Forgotten names, tokens, mirrors and retention are in the log, and outlast a restart, an election, a promotion and,
  but for tokens, a restore. They move there by themselves once all primaries are upgraded; until then `forget`, `token`
  and `mirror` are refused. Each takes a position. Format: a new Raft command, group note version 2.
- Of `hold`, `min_history` and `max_log_bytes`, the primary that keeps most counts; to keep less, change all of them.
  New finding `retention`.
- A token ends when its maker is removed, demoted or gets a new password. `token --list` lists them. Tokens of 9cc68fa
  go on working but are not listed; `forget 'token.*'` revokes them all.
- `forget` of a pattern also shuts out joined replicas that have stopped, and tokens whose IDs match. Later joiners are
  not affected, and get a longer suffix.
- `join` gives no certificate for the host of a listed node.
- No branch can take the name of a protected tag, nor a protected tag that of a branch. Only an admin can replace a
  protected default branch.
- An emptied users file removes its accounts. A login that waits too long for its turn gets 1040 or 503, not 1045. A
  removed user's ping fails, and its named locks are freed.
- Followers leave a forgotten relay that they list. `voter add` refuses a running follower's name. `user grant` says
  when a wider grant outranks it.
- A limited user's push must bring any chunk that the user may not read, and creates a database only with rights on all
  of it or on `main`. A push to a hidden branch is refused at once. A pushed commit with a false height or false
  ancestors is refused.
- `join` takes up a new host or port for a replica that exists, and `--primary` names a primary that the token does not.
  New finding `too_deep`. A driver without pluggable authentication gets 1251. Every voter has
  `relaychain_cluster_replicas_lost_total`.
- `SHOW REPLICA STATUS` and `SHOW SLAVE STATUS` give a follower's lag, or NULL if it is not ready.
- `forget` shuts out a name that the cluster does not know (it still exits 1 before any promotion). After a promotion a
  pattern also covers listed nodes that have not reported; a new node of such a name needs `forget --undo NAME`.
- An expired `client_facing_cert` does not replace a good one; new finding `certificate` and metric
  `relaychain_certificate_expiry_timestamp_seconds`.
- A node that is past its limit on staleness also refuses the open transactions and running clones of the cluster's
  users (1297), since it cannot know who was removed.
- During an upgrade, a voter of 9cc68fa that has been silent for 3 s no longer blocks `forget`, `token` and `mirror`. If
  it returns, it waits until it is upgraded.
- A primary that cannot catch up takes no password for commands that change the cluster, except `promote` by one of its
  own accounts when it has data and hears no leader.
- `user import` skips, and names, accounts that the cluster has removed.
- Sessions that were open before `user import` have the cluster's rights from then on.
- A follower with `discover = false` goes back to a readmitted relay by itself, even if that is its only upstream left
  (new service `relaychain.rules.1`).
- Followers sign their reports and joins, so a relay's key cannot speak for another follower. This holds once every
  relay is upgraded or forgotten; do not take a relay back to 9cc68fa after that. Nor can a relay then make up a
  replica.
- An imported password ends with its account also if that name had an account before.
- `join` gets the relay that its token names also if that is down after an election, and is refused while no leader has
  ever heard it.
- `forget` of a token ID that is not valid, or of an unknown name that resembles a valid one, exits with 1.

### Mirrors and pushes

- A mirror no longer follows a restored source backwards after a collection, an election or a change of the `mirrors`
  setting. Where a rewrite leaves the same bytes as a restore, it now pauses.
- The `mirrors` setting pauses if its first copy would undo anything in the database. Run `relaychain mirror --follow
  --yes` to agree.
- A mirror withholds a ref whose name is not valid here, and goes on. A mirror of another cluster reads its `/v1/log`,
  and gives a re-created ref a new incarnation.
- A clone whose connection is reset keeps its position.
- A mirror's pause no longer undoes a `mirror --stop` or `--follow --yes` that ran at the same moment.
- A mirror pauses at a restore that brings back a branch whose delete is older than `min_history`, and when its source
  pulls a deleted branch back from the cluster.
- A mirror downloads from Dolt in pieces of 64 KiB, so a frozen leader no longer hangs `dolt_gc()`. Large copies over
  long links are slower. A download fails only after a minute of standing still, so a big commit also passes a narrow
  link.
- Frequent deletes in other databases no longer hold up a mirror, or a push that creates a branch. Deletes give way to
  such a push, for at most 2 s.
- A database takes writes again by itself if the primary that was making a single copy of it dies.
- A lawful `dolt push` no longer fails because another push of the same commit was refused, or because a collection ran
  meanwhile.
- A malformed pushed table no longer stops `AUTO_INCREMENT` on other branches. The plan of `undo` objects if a branch
  would hide a protected tag.
- `mirror --follow`, run again, ends although the source is busy.
- A mirror goes on with a big commit from where its link broke.
- A push no longer fails with "chunk is missing" when Dolt reads the root again after a collection took what it builds
  on.
- A mirror of a Dolt server pauses when a copy of a tag that was deleted in the last 10 minutes returns, as in a loop. A
  tag that is made anew is followed.
- `UNSIGNED` on DECIMAL/FLOAT/DOUBLE, the places of `DOUBLE(8,2)` and `TIME` (not `TIME(6)`) now outlast merges and
  schema changes in a Dolt clone. Format: such a column's stored comment ends in `[RelayChain type: ...]`, which Dolt
  and earlier releases show and SQL here hides. A `TIME` column of 9cc68fa gets the note with the next `ALTER TABLE` of
  its table.
- `CREATE TABLE` takes the type from such a note, so the load of a `dolt dump` rounds or refuses values that break it.
- `relaychain mirror` no longer fails when Dolt collects during the command.
- A mirror pauses if its Dolt server is replaced by a clone that lacks branches. A new URL in the `mirrors` setting is
  checked like a first copy, unless the source there is shown to be the same, and no clone.
- A mirror goes on in its Dolt server's journal, with no gap, when only the server's URL changes.
- A mirror of another cluster pauses if a change of its user's grants there hides a ref. It used to delete that.
- A mirror withholds the second of a branch and a tag that share a protected name, and copies again a first copy that a
  promotion lost.
- A key of `mirrors` in the wrong letter case no longer makes the cluster's own database of that name stale.
- A mirror also pauses if its Dolt server is replaced by a `dolt clone` of that server, and by one that was then
  collected, unless the server was a clone too.
- Pushes of one commit to different branches no longer fail now and then with "the node no longer has the uploaded
  files".

### Slow and stuck nodes

- A follower leaves an upstream that is alive but gives no data (a hung disk, a ring of relays) for its next one, in
  cold reads, fills and big commits.
- With `discover = false` a replica no longer dials its siblings or serves them; each takes big commits from its
  upstream.
- A commit no longer waits behind eight slow imports. Connections to a former upstream are closed.
- A leader whose links are slow is replaced within seconds, and a voter that is cut from the leader alone goes on
  serving (new messages between voters, which 9cc68fa ignores).
- A voter with a stuck disk loses a branch's turn after about 3 s. One large entry no longer causes an election.
- A repeated push no longer holds up other writes (new service `relaychain.spread.1`). A push or mirrored change costs
  one more call between voters.
- Undoing the delete of many branches no longer stops writes.
- Followers leave a relay that is refilling its data or its log, and a new replica leaves one whose disk hangs. A
  follower connects over a link that is minutes late.
- `join` writes the new setting `fallbacks`, so a replica whose relay is down at its first start borrows a primary.
- Big commits past 1,024 shipments are loaded by hash, and no longer refused. A follower behind a round-robin balancer
  becomes whole.
- Big commits no longer crawl over a link through a proxy that has become later than it was.
- After all primaries have restarted, status and the alerts still name the relay of followers that were already down.
- A write on a busy branch no longer waits 10 s and ends with error 1180 when its primary loses the link to the leader
  for a moment. It is sent again, and lands once.
- A primary that is cut from the leader alone keeps its place among the writers of a busy branch, by way of a third
  primary.
- Status reports `disk` for a node that has waited 5 s to read a chunk for another.
- `relaychain-check judge --faults` also judges refused and unanswered writes, and `run --undone N` adds deletes that
  are undone. Records have format 3; older ones need the older program.
- `HITS` and the counters of local and remote reads count only transactions that query a table, and no polls or logins.
- A replica that does not keep the default branch takes connections to the plain database while it is cut off.
- A follower that is stopped while a big commit is arriving keeps what has come of it. One that restarts during a long
  copy goes on with that copy.
- A voter whose direct links reach only the leader of five can make big commits (new service `relaychain.onward.1`).
- A replica can start below a relay whose own link is over 10 s late.

### Transactions, merges and history

- A transaction that the server drops is always reported. After a failed `COMMIT` a second one gets 1213. After a failed
  implicit commit, or error 1815 in a write, every statement gets 1213 until `ROLLBACK`.
- A change of a limited user's grants ends its open transaction with error 1213, not 1227.
- A prepared statement runs in the database in which it was prepared. `PREPARE` runs nothing, and a failed one drops the
  earlier statement of its name.
- `SHOW` no longer begins a transaction when `autocommit` is 0. A `SET` with a subquery is checked like any read.
- A statement that is killed while it waits for its position gets 1317, not 1297.
- `SHOW CREATE VIEW` gives a text that means the same in the default `sql_mode` and in a copy of the database. It gets
  1235 for a `||` whose operand has a sign, a `COLLATE` or a JSON arrow: make that view again with `CONCAT`.
- Columns of utf8mb3 and utf8mb4 are compared under the latter's collation, not as bytes. So they are in checks and
  generated columns: drop an index on a virtual column that compares the two.
- `KILL` of a connection returns once that has ended, so a `latest` read then shows whether its write landed.
- A lookup that waits for its position is listed as running, and can be killed.
- The first `GET_LOCK` after a start, or a change of the first primary, waits for the writes in the leader's log. It gets
  1297 while the group cannot commit.
- Merges: a sole `NOT NULL` unique index stands in for a missing primary key; a column replaced by one of its name keeps
  the other side's values; equal renames of a table merge. Now refused: a rename against a drop or another rename, a
  column made generated on one side, and equal rows added on both sides of a table without a key (pass `--ours`).
- `dolt_branch('-d')` from a session on a bare commit needs the branch to be merged into the default branch.
- `@@relaychain_last_write` also moves for a write that changed nothing or failed.
- `FOR UPDATE` and `SERIALIZABLE` check a read `AS OF` a branch. A row undone by `ROLLBACK TO` stays protected.
- After error 1180, a read on the same connection, a `latest` read on the same primary, and `GET_LOCK` wait until the
  write has landed or never will.
- A transaction that updates a row which a rival had locked has its later reads checked, as if it had taken the lock.
- The row feed gives infinite and NaN floats as the strings "Infinity", "-Infinity" and "NaN", and gives all rows when a
  virtual column is added or changed.
- A table and a view can no longer get one name by a rename or a merge.
- `AS OF` a time is refused (1049) if that is in the future or within a resync, and gets 1297 if the node cannot show
  that it has reached it. The leader dates a write that reaches it late.
- The change feed: 400 for a pattern or an impossible name, 403 for a database or ref that the user may not read,
  `rights_changed` events, 503 (not 410) while a node fills in its log, and the kind `jump` (not `force`) within a
  resync. `/v1/ref` has `unproven`.
- `undo` also takes refs that are made while it runs (a new kind of Raft command, used once all voters are upgraded),
  works across another spelling of the database, and restores AUTO_INCREMENT ceilings.
- A merge refuses a new row for which the other side has added a required column without a default.
- Named locks stay void after another primary has been the first, and a holder's write takes one more round trip.
- A table in which Dolt stored both `'a'` and `'a '` in a unique key can be rewritten, updated and merged.
- A merge refuses a row whose formula or check divides by zero, and keeps a `TIMESTAMP` default in a repeated hour.
  Texts in formulas and checks no longer take the connection's collation.
- `AS OF` a time after the log's last entry waits for a lagging node and for writes that the primaries are still saving.
  It gives 1297 after 5 to 10 s if they are stuck, or if the node cannot reach the leader (new service
  `relaychain.landing.1`).
- An upsert that goes through a unique key now gets 1213 (or runs again) if another transaction has added its primary
  key meanwhile, where reads are checked.
- A merge, revert or cherry-pick no longer puts one side's edits of a column into another of that name which the other
  side added after dropping the first. Such rows clash, and `--ours` or `--theirs` settles them. To see this it reads
  the commits since its base, so it takes longer when those are many. A merge keeps the values that a side filled into a
  column which both sides dropped and added again.
- Two equal rows whose `AUTO_INCREMENT` keys were generated while the table had different names on two branches clash in
  a merge. They were taken for one row.
- `AS OF` a time before the node's log gives 1049 also on a branch that was created later; name `BRANCH~0` to go by
  commit dates.
- A range of `relaychain_log` that ends inside a resync is an error, where it left the changes out.
- After `RENAME TABLE t TO old; CREATE TABLE t`, a merge or a revert no longer puts changes of the old table into the
  new one. Those rows clash, and the other side's change of that table's schema is refused.
- A squash or a cherry-pick that drops a column and adds it again ends its message with `Dropped and added again: column
  "c" of table "t"`. Later merges then keep other branches' edits of the old column out of the new one.
- A commit that no ref reaches can be named by its hash until the floor passes it (`min_history`), alike on every node,
  and no longer until that node's next collection.
- On a new or resynced node, the change feed, `AS OF` a time and a read by hash wait up to 10 s for the log that it is
  filling in. They gave 503 or error 1049 at once, and `AS OF` the last second could give the present rows.

### Queries

- Joins are planned by RelayChain's own planner, which mends wrong rows from joins on BETWEEN, OR, <=>, ENUMs, two
  collations, commas and dolt_diff(), and a query that never finished planning. Join hints are ignored.
- LIKE: a pattern from an outer query is read for each row; ESCAPE '' and a pattern that ends in its escape work.
- Now as in MySQL: a BIGINT beside a text of digits; a DOUBLE beside a decimal; 0x10 beside a number; COLLATE on an
  indexed column; (a, b) IN (list) with NULLs; types and ORDER BY of UNION, VALUES and recursive WITH; the columns of
  `*` and `t.*` after USING/NATURAL; aliases in HAVING; bare names in GROUP BY; DISTINCT ... ORDER BY n; tables of one
  name on two branches; AVG inside an expression; the default of LAG/LEAD; GROUP_CONCAT's collation; N'text'.
- Now refused: any statement that names or alters partitions (CREATE TABLE still skips PARTITION BY); TRUNCATE of a
  view; OFFSET inside a recursive table. `/*M! */` comments and `/*!NNNNN */` after 9.6.0 are skipped.
- Now accepted: DELETE FROM t alias; CREATE TABLE t AS (SELECT ...); (SELECT ...) ORDER BY/LIMIT; JOIN (a, b); columns
  named copy, now, plan, shared and a few more.
- WITH before an UPDATE or DELETE of one table read the wrong columns; an index gave other rows than a scan for a
  constant of another kind; a user variable keeps an ENUM, SET or date as its text.
- `MIN` and `MAX` of a `TIMESTAMP` go by the instant in the hour that a zone repeats.
- A join that picks its rows by `IN`, `OR` or a range begins at that index, and tables that are joined by a tenant's
  number and a key use the key.
- `AVG` keeps its further places beside a `DOUBLE`, through `IF`, `CASE`, a subquery or a `HAVING` alias, and when it is
  stored.
- `SELECT b'1000001'` gives the byte `A`, as in MySQL. Add `+ 0` for the number.
- An `ENUM` or a `SET` from a window function or a subquery is a text, and sorts by name.
- `DATE_FORMAT`, `TIME_FORMAT`, `FROM_UNIXTIME`, `MONTHNAME` and `DAYNAME` give the connection's collation.
- `WHERE RAND() < 0.5` is drawn for each row. `WHERE id = FLOOR(RAND() * n)` therefore scans, as in MySQL.
- A quotient is compared as it is shown, so `a/b` equals `MAX(a/b)`. This also holds in checks and generated columns.
- `MIN` and `MAX` of a primary key's first column are right under a list or a `<>` on a later one.
- Each query of a `UNION` is converted once, to the type of all, so 8080 beside a decimal and a text stays `8080`.
- `CREATE VIEW` spells out `*` as MySQL does: a view no longer gains, loses or moves columns with its table. Views that
  Dolt or an earlier release made keep their `*`; make them again to fix their columns.
- A view or procedure that names its own database (`atlas.t`) now reads the revision it is read in. Write ``
  `atlas/main`.t `` for the old meaning.
- Refused (1235): `CREATE VIEW other.v` whose tables do not name their database.
- `GROUP BY` takes an expression whose columns are spelt in another case, and a bare name of `u.*` in a join.
- A derived table or `WITH` with `RAND()` or `UUID()` has one set of rows in a statement, and a random operand of `CASE`
  or `BETWEEN` is drawn once. Selecting a random key of `GROUP BY` is refused.
- A text matches an `ENUM` or a `SET` only by its name: `'1'` is no longer the first member. `ADD CHECK` judges the
  stored rows as writes are judged.
- A view, trigger or procedure that Dolt or 1252a5d stored with a date literal or `\_` in a pattern can be read.
- Inside a view, `JOIN ... USING`, `AS OF` and aliases with capitals work as in a statement. Views can be read with no
  current database, and `information_schema` lists those of every database.
- `LIKE` prefixes joined by `OR` use an index under every collation, up to 1,024 of them.
- `ORDER BY RAND()` (or `UUID()`) with a `LIMIT` picks rows evenly. It nearly always gave the last rows of the table.
- A join on `b.id = a.id + FLOOR(RAND() * n)` draws one key for each row. A list beside an `OR` no longer reads a
  composite index once for each item.
- `SELECT AVG(q) INTO @v` keeps nine places; `ROUND(?) + unsigned_column` may be negative; a `CASE` may give an `ENUM`
  from a `UNION`; texts in a `YEAR`'s list that also has a number are compared as numbers. All as in MySQL.
- A `FLOAT(M,D)` or `DOUBLE(M,D)` is compared, summed and made a text to its declared places, so 19.99 in a `FLOAT(8,2)`
  equals 19.99. A `FLOAT` that is written to a text column keeps all its digits. Bytes that are written to a `latin1`
  column are copied as they are. All as in MySQL.
- A NULL in a `JSON` column is unknown in a comparison of rows, as in MySQL.
- `information_schema.views` lists a view whose table or column is gone.
- A stored procedure may `SET` several variables in one statement. A NULL variable in its `LIMIT` counts as 0.
- Rows with a `TIME` or an `ENUM`, such as `(day, starts, id) > (...)`, compare as in MySQL. `'9999-12-31
  23:59:59.999999'` may bound a search of an index.
- `JSON_OBJECTAGG` spells keys of dates, times and `ENUM`s as MySQL does. The JSON number 0 is false under `AND`, `OR`
  and `NOT`.
- `MATCH` finds a word in each spelling that its collation takes for equal, such as `Straße` and `Strasse`.
- More of MySQL's spellings work: `CHARSET` and options without commas in `ALTER TABLE`, options before `CREATE TABLE
  ... SELECT`, `ALGORITHM` and `LOCK` on `CREATE INDEX` and `DROP INDEX`, a column's `REFERENCES` with actions,
  `BLOB(n)`, all index hints, `MEMBER OF`, `DO`, `ALTER VIEW`, `ALTER SCHEMA`, a change of a column name's case, a JSON
  value as a condition, and unquoted names such as `año` or `comment`.
- `@n := ...` in an expression, `OPTIMIZE TABLE` and other constructs that are lacking get error 1235 with the reason,
  instead of 1064. docs/reference/sql.md lists them.
- Stored procedures: ENUM, SET and BIT variables have their types; a text variable has its declared collation or its
  database's; FOUND_ROWS() and ROW_COUNT() survive IF, SET and the CALL; a variable hides an alias in HAVING; handlers
  catch errors in DECLARE ... DEFAULT; an assignment that fails leaves NULL; SELECT ... INTO without a row is a warning.
- A prepared CALL returns OUT and INOUT parameters (JDBC's CallableStatement, EXECUTE ... USING).
- A user variable takes a BIT column's value as a number.
- HAVING with the alias of a subquery beside an aggregate of a joined table no longer gets error 1146.
- A recursive WITH keeps the types of BIT and FLOAT columns.
- A procedure's variable keeps UNSIGNED, and is rounded to its places. `<=>` beside another equality on an indexed
  binary column no longer gets error 1815. information_schema.statistics has NULL, not 0, as SUB_PART of a whole column.
  An alias that equals a stale mirror's name no longer fails a query of information_schema.
- A view cannot be replaced by one that reads itself (error 1146), and a cycle from a push or a merge no longer stalls
  information_schema.
- In a query, `UPPER('i')` is `'İ'` and `LOWER('I')` is `'ı'` under the `_turkish_ci` collations. No index on such an
  expression is searched, since a table's definition keeps the ordinary cases.
- In a subquery's `HAVING`, a name that is neither a result nor grouped is the outer query's column, as in MySQL.
  Refused (1235): such a name if the subquery also aggregates it, and has a table of the outer one's name.
- `ANY_VALUE` works in `WHERE` and `ON`.
- Literals in a derived table, a `WITH`, `VALUES` or a `UNION` yield to a column's collation. Joins with them missed rows, and
  `DELETE ... NOT IN` removed too many, if the connection had another collation than the column.
- An `OR` on a composite index no longer fails with "overlapping ranges", and a view written `AS(SELECT ...)` is dumped whole.
- `SUM`, `AVG`, `MIN` and `MAX` of an `IF` or a `CASE` have the places of all its branches: 0.00, and not 0.
- A result computed from a `FLOAT(M,D)` or `DOUBLE(M,D)` is shown with its places, as in MySQL (19.99 * 3 is 59.97). The
  places also hold in `AVG`, `%`, window functions, set operations, recursions, `CREATE TABLE ... SELECT`, `ON DUPLICATE
  KEY UPDATE`, checks and generated columns. A prepared `SUM` of such a column has all its digits, as in MySQL.

### Writes

- Every write (INSERT, REPLACE, upsert, joined UPDATE/DELETE, LOAD DATA, ALTER, merge) converts values as MySQL does
  before defaults, generated columns and checks see them. A blank or '-' in a number column now gets 1366; IGNORE stores
  the nearest value.
- Insert ids, LAST_INSERT_ID(), affected rows, ROW_COUNT() and FOUND_ROWS() are MySQL's. A joined UPDATE now works on
  tables without a primary key.
- UNSIGNED on DECIMAL/FLOAT/DOUBLE and DOUBLE(M,D) are enforced for columns declared from now on (format: kept in the
  column's stored type text; Dolt and 9cc68fa read and ignore it). MODIFY an older column to get it.
- Now refused with 1235: ZEROFILL, INVISIBLE columns, ALTER CHECK, DEFAULT(other column), an upsert that meets two rows
  through two unique keys, a row that a unique prefix can tell from another only by characters, an expression that would
  be stored with another meaning. 3106 for MODIFY between virtual and stored, 1090 for dropping the only column, 1260
  for storing a cut GROUP_CONCAT, 1242 under IGNORE too.
- Dumps load again: ENUM/SET defaults, indexes on expressions, views with comments. A parameter sent as a text is exact
  in arithmetic.
- A DOUBLE is sent as MySQL spells it (1234567, not 1.234567e+06). CONVERT(x USING ...), BINARY x, COALESCE(NULL, col)
  and casts of JSON numbers give MySQL's values. A column's description names its real table, not the alias, and a
  BOOLEAN has length 1 (JDBC).
- Dumps keep a view's list of column names, and the order of a primary key beside a virtual column. CREATE VIEW works in
  a multi-statement query. Refused with 1235: DROP c, ADD c of an indexed column in one ALTER; DEFAULT(column) in a
  query.
- Without strict mode an empty text for a number is still 0 (now with a warning). b'1000001' written to a text or binary
  column is its bytes, not '65'. NULLIF compares dates and times as = does.
- node's mysql2 no longer loses digits in `bigint_column + ?`: such parameters are described as integers.
- `LOW_PRIORITY`, `DELAYED`, `DELETE IGNORE` (fails whole on an error), `INSERT ... SET ... AS n` and `0b10` are
  accepted. `SELECT a , b+1` no longer names a column `, b+1`.
- A subquery in a later row of `INSERT ... VALUES` sees the earlier rows. `GROUP_CONCAT` sorts a `TIME` as a time.
  `NULLIF` of a quotient keeps its scale.
- `DEFAULT COLLATE` holds for every column that its `ALTER TABLE` defines. So does `CONVERT TO`, even over a column's own
  collation.
- `INSERT ... SELECT ... ON DUPLICATE KEY UPDATE` no longer takes an alias of the query for a column, or for a rival of
  the target's (1052). Refused (1235) in that clause: a column that the query does not select, a subquery's name that is
  both a column and an alias, and a column whose alias the query's `HAVING` or `ORDER BY` computes with.
- With `foreign_key_checks = 0`, `CONVERT TO` runs on tables that a key on a text links. Until both are converted, the
  writes and merges that the key would check are refused.
- An index on an expression no longer hides rows after its column gets another type or collation. It is then not searched.
- An index on an expression that has no name is called `functional_index`, and a table can have several. After a rename,
  such an index is no longer dropped along with another that took its old name.
- An `AUTO_INCREMENT` counter recovers from a very high key that was rolled back or deleted with its branch.
- One `ALTER TABLE` can move the primary key to or from an `AUTO_INCREMENT` column, or replace a foreign key's index, in
  any order of its clauses. It got error 1075 or 1553. A primary key's only column can be dropped.
- Now refused, as in MySQL: `PRIMARY KEY` in a column's definition while another primary key stays (1068), the drop of
  an `AUTO_INCREMENT` column's last index (1075), and a clause that drops a key or constraint which the same statement
  adds.
- Now refused (1235): a `REPLACE` that would remove a row whose unique key has a twin (`Maße` beside `Masse`, `'a'`
  beside `'a '`); and under `unicode_ci`, a unique key that has a combining accent or control character just where
  another row's has a space. A foreign key's action touches only the children that are not spelt as the other twin.
- The clauses of an `ALTER TABLE` are ordered so that more statements run as in MySQL: dropping all columns of a unique
  key, replacing the primary key of an `AUTO_INCREMENT` column, `RENAME TO` beside other clauses. A new `AUTO_INCREMENT`
  key numbers the rows in the order of the old key, from `AUTO_INCREMENT = n`.
- A column's own `CHECK` may have `LIKE ... ESCAPE`.
- `PRIMARY` works in an index hint, and `DEFAULT` in the `SET` of `LOAD DATA`. An `ENUM` or `SET` that is copied to
  `BIT` stores its number. A row may refer to itself with trailing spaces where its collation ignores them.
- `ALTER TABLE t ADD (y INT, z INT)` works.
- A date or a time is refused by a `JSON` column unless it is cast (3140), and a negative decimal by a `BIT` (1264), as
  in MySQL.
- A table that is renamed on one branch passes over the `AUTO_INCREMENT` values that it has under its other name on the
  others.
- `CREATE TABLE ... SELECT` from `dolt_diff()` and the other table functions takes their NULLs.
- A foreign key's parent is sought in the child's database. `ALTER DATABASE ... CHARSET` and `ALTER TABLE ... COLLATE x,
  CHARACTER SET y` set what they say. `TEXT(n)` counts characters.
- ALTER TABLE: one column of a composite primary key can be dropped; a foreign key's column can be moved with AFTER; an
  integer becomes the ENUM or SET member of its name before that of its place.
- Now refused, as in MySQL: renaming a column that a CHECK reads with CHANGE (3959; it left the table unusable), a
  generated column or default that reads itself or a later computed column (3107, 3767), and a foreign key that would
  set a generated column (3104).
- Foreign keys act on a delete in InnoDB's order, so a restricting key no longer refuses a child that an earlier cascade
  deletes.
- CREATE TABLE ... SELECT keeps defaults under ORDER BY, makes an INT of a small constant, and takes a query that begins
  with WITH.

### Limits

- Long `IN` lists, also two on a composite key, `NOT IN` and lists of rows, are planned at once. Past 5,000 combinations
  only lists of integers and texts use an index.
- Refused as too deep or too large: views within views with over 40,000 tokens in their longest expressions, a table
  that views and `WITH` use over 10,000 times, and over 20,000 string literals in a row.
- Large SQL commands, Dolt's messages and the change feed's large values wait for a part of `memory_limit`. After 10 s
  they get 3170, Unavailable or 503, and a client that has stalled for 2 s meanwhile is dropped.
- Near `memory_limit`, error 3170 also refuses lookups of large values, large JSON texts and statements, and more user
  variables, prepared statements or edits on a connection that keeps over 128 KiB.
- Sorts, `LIKE`, `REGEXP`, long lookups, planning and loops in procedures end on `KILL` and `max_execution_time`.
  SIGTERM waits at most 4 s past `drain_timeout` for a statement.
- Now refused: a table of over 4,096 columns (1117), a join of over 200 tables (1116), a row of over 256 columns in `<`
  or `>`, a regular expression of over 256 KiB, and 16 or more `BETWEEN` or `CASE` nested in each other's first operand.
- A Dolt call with a wrong login is refused before its body is read. A panic in a Dolt call or an operation ends only
  that request.
- Near `memory_limit`, the statements that hold the memory are stopped before small sorts and groups are.
- Thousands of `UNION`s are planned at once. Now refused: more than 128 set operations of mixed kinds in a chain, more
  than 4,096 results or assignments, and a clause that grows more than twentyfold through its aliases.

## 9cc68fa

These are the changes since `5677a85`. If you run `1252a5d`, you can upgrade directly, and must also read
[its further steps](#further-steps-from-1252a5d).

### Upgrading from an earlier release

Follow [the steps across versions](../CHANGELOG.md#upgrading-a-cluster). From `1252a5d`, stop all writes before you run `wait`. At the end,
run `relaychain verify` and `relaychain gc --full` once on each node. That shrinks its old history, and lets the space of
old data [come back promptly](../docs/internals/storage.md#when-space-comes-back) after a delete.

Each mirror goes on by itself, and may mark one [gap](../docs/guides/dolt.md#every-change-or-a-marked-gap). For a cluster
that `relaychain up` runs, interrupt it and run the new `up` on the same directory.

### Other upgrade steps

#### The cluster

- With `discover`, which is the default, relays now dial the voters and other relays in normal running, and replicas may
  dial other relays. Open their `peer_port` to those nodes, or set `discover = false`.
- A follower now gets each small entry more than once, which costs bytes and some CPU. Set `feeds = 1` to turn that off.
- Where links lose packets, [allow BBR](../docs/guides/deployment.md#plan-the-topology) on the primaries and relays.
- `relaychain user` without `--users` or `RELAYCHAIN_USERS` now works on the cluster. Users files work as before. To
  move their accounts into the cluster, run `relaychain user import FILE` once all nodes are upgraded. Then remove all
  but an emergency admin from each node's file.
- Before an existing cluster can give out tokens, its primaries need
  [new certificates](../docs/guides/runbook.md#enabling-tokens-on-an-older-cluster).
- Upgrade every node before a promotion, and load `deploy/alerts.yml` again once the primaries are upgraded.

#### Scripts and the change feed

- `relaychain wait --whole` also waits for every voter, so it shows when a wiped one has finished copying. While a voter
  is down it ends with exit code 2 and names it: start or remove that voter first, or leave out `--whole`.
- A new epoch's number is the time of its promotion, with 16 digits, and no longer the last number plus one. Keep
  `epoch` in a 64-bit integer, and read it from the status or from `promote --yes --json`. Existing epochs stay valid.
- The entry of a promotion may force or delete refs. After `relaychain undo`, one entry may delete a ref and then create
  it. Apply an entry's changes in order.
- `status` has a new column, `FEEDS`. Nodes that a new leader has yet to hear from are one finding of kind `unheard`,
  and no longer a `silent` each. A script that cuts the text by column should read `--json`.
- `relaychain_log` has a last column `user`, and a line of `relaychain log` ends in `by USER`. Name the columns that you
  read, or use `--json`.
- `bench` with `--round-trip` or a rate needs `ip`, `/dev/net/tun` and root, or `unshare -r relaychain bench`. Its
  `links` are between regions, and count packet headers. In place of `bench --system postgresql`, run
  `relaychain-check bench-postgresql` with the same flags.

#### SQL

- `dolt_commit` [owns the writes before it](../docs/reference/history.md#commits-after-autocommitted-writes) that had no
  message, so `HEAD~1` is the commit before them all. Revert or cherry-pick that one commit in place of a range such as
  `HEAD~3..HEAD`. To commit only a transaction's own edits, leave out `-a` and `-A`.
- A write fails with error 1235 if Dolt would compute another key for an
  [index on a virtual column or an expression](../docs/reference/tables.md#indexes-on-virtual-columns-and-expressions), and
  only some such indexes are searched. Drop the index, and index a `STORED` column.
- A new `TIME` column rounds to whole seconds. Declare `TIME(6)` to keep fractions, as existing columns do.
- A column refuses a character that its character set lacks, with error 1366. Stored texts stay. Convert the table to
  `utf8mb4` to write such texts.
- Some error messages are reworded. Match the error's number instead.

### New

- A follower takes small entries from [several upstreams at once](../docs/internals/replication.md#feeds), so a lost packet
  or a stalled relay seldom delays a change. The setting `feeds` says from how many. With `discover` it also finds
  [short cuts](../docs/internals/replication.md#short-cuts) past the tree that you list.
- `relaychain token` and `relaychain join` make
  [a replica of an empty machine](../docs/guides/deployment.md#replicas-that-come-and-go), with no topology or authority
  key. Such a replica leaves the cluster by itself.
- [Users](../docs/reference/security.md#users) belong to the cluster, so a removal reaches every node.
  `relaychain user grant` gives rights by database and branch, and each entry names its user. The status names nodes
  that have accounts which the leader lacks.
- `relaychain protect` keeps refs from [being deleted or rewritten](../docs/reference/security.md#protected-refs).
- `relaychain undo` puts the refs of a database
  [back as they were](../docs/reference/commands.md#undoing-a-delete-or-a-rewrite) at a position or a time.
- `relaychain init --renew` [replaces a node's certificate](../docs/guides/runbook.md#replacing-a-nodes-certificate) while
  it runs.
- `relaychain forget` takes several names, or a pattern. `--config` also takes a node's directory.
- `relaychain_epoch()` and `@@relaychain_min_epoch` make a
  [minimum position](../docs/reference/sql.md#positions-and-consistency) safe across a promotion. A client that passes a
  position to another should pass the epoch too.
- The dashboard shows feeds, hit rates and the progress of copies. It marks nodes that keep only some data or have left
  their first upstream, and finds a node by its address.
- There are metrics and alerts for a mirror that is paused or behind, and for joined replicas that are lost.
- The links of `bench` carry real packets, with `--loss`, `--burst`, `--jitter`, `--rival` and `--pause`.
- The release archive has the licences of its dependencies.

### Faster or smaller

- Big commits, copies and cold scans keep the pace of plain TCP on links with loss, jitter or other traffic. They were
  ten times slower there, or stalled.
- A first copy, a resync and a long catch-up [carry deltas](../docs/internals/replication.md#copies), and empty replicas
  share one copy. A long line of small commits takes a tenth of the bytes and a fifth of the disk. But on a link above
  about 1.5 Gbit/s, a single copy of such a line is slower than before.
- Primaries store history as deltas, as followers did. A long line of one-row commits takes about a quarter of the disk.
- A node that receives a big commit writes it once. A replica stops fetching an import whose branch was deleted.
- A node that lacks data reads from the nearest upstream that has it all. Lists of refs, `information_schema`, history,
  blame and the change feed's rows take a few round trips there, and no longer one for each item.
- An idle mirror polls its source four times a second, in place of 250. The first change after a quiet time can be
  250 ms later for it.

### Fixed

- No node could be promoted if the primaries were lost while a commit was on its way. Now
  [any node that keeps everything can](../docs/guides/runbook.md#the-majority-is-lost-for-good).
- Two promotions could have one epoch. A consumer of the change feed then got the wrong rows, and a replica of the first
  promotion stopped the second.
- A wiped or new voter was `ready`, and could be seeded from, before it had the log. Replacing each voter in turn lost
  the history that `min_history` keeps.
- A voter with a small disk downloaded without pause, and full voters could not commit a delete. Writes are now
  [refused in time](../docs/internals/primary-group.md#a-full-disk). A commit that only passes through a node cannot fill
  its disk.
- A replica could fail to get the data that it lacked while writes went on, or while there was no leader.
- After a collection, a replica refused to read a commit that a branch had left, by its hash or `AS OF` a time.
- A replica that was cut off took all of `drain_timeout` to stop.
- `verify` reported lost data for a damaged chunk that nothing needed.
- An election reset the silence and the lag of nodes that were down. The dashboard blamed healthy voters for a dead one,
  and called an empty node whole. A replica below a relay that had stopped at a fork did not say so.
- A mirror paused when Dolt had collected a deleted or rewritten branch. That is now a gap. A mirror that is behind is
  now a fault in the status.
- Paused primaries held up `dolt_gc()` at a mirror's source.
- `CONVERT TO CHARACTER SET` changed only the table's default, and now converts its columns. `SHOW COLUMNS` and
  `information_schema` give each column's true collation, key, default and generation. A stored `DECIMAL` has its
  column's scale, and a foreign key pads as its collation does.
- A `latin1` column holds as many accented characters as it declares. Under `IGNORE`, a text that is too long is cut
  after the column's length in characters, with warning 1265; it was cut after that many bytes.
- `bench` lost its measures if its log was pruned, and needed a fresh `--dir` for other databases.

### Formats

This release opens everything that `5677a85` and `1252a5d` stored.

| Format | Version | Since `5677a85` | Described in |
|---|---|---|---|
| Data directory | 1 | | [Storage](../docs/internals/storage.md#formats) |
| Log entries and bundles | 1, or 2 for an entry that names its user | Users and protections are refs. Epochs name their parent and their lost commits. Shipments use item 3 | [Replication](../docs/internals/replication.md#on-the-wire) |
| Services between nodes | in their names | `relaychain.copy.1` is new | [Replication](../docs/internals/replication.md#on-the-wire) |
| Raft log | 1 | A write may name its user | [The primary group](../docs/internals/primary-group.md#formats) |
| Configuration, topology and users files | 1 | The key `feeds` | [Settings](../docs/reference/settings.md) |
| HTTP interface (`/v1`) | 1 | Requests for users, undo, tokens and joining | [Commands](../docs/reference/commands.md#http) |
| The stamp on a root that is served to Dolt | 1 | | `internal/dolt/ingest/stamp.go` |
| The benchmark's results, and the checker's records | 1 | | [Performance](../docs/performance.md), [Promises](../docs/promises.md) |
| Dolt's storage, as in Dolt 2.3 | `__DOLT__`, feature version 7 | | [Put it behind Dolt](../docs/guides/dolt.md) |

## Further steps from 1252a5d

These changes came with `5677a85`, so skip them if you run that release. During the upgrade, the status shows every node
as `filling` until the leader is upgraded.

### Nodes and the network

- A replica whose upstreams all fail may dial the voters too. Open their `peer_port` to it, or set `discover = false`.
- A replica now listens on `peer_port`, to share big commits with the other replicas of its upstream. Open that port
  between them; without it each takes its own copy, as before. If you gave a replica the same `peer_port` as a relay or
  primary on its machine, give it another.
- `cache_size` is an eighth of `memory_limit` by default, so a busy node may take up to 3 GiB more memory. Set
  `cache_size = "16MiB"` to keep it as small as before.
- A follower is `ready` before it has all the data, and reads the rest from upstream, so a read can get error 1297 if no
  upstream answers. Use `relaychain wait --whole` before you cut a new node off, seed from it or promote it.
- A stale node accepts a connection that names a database, so that it can set `@@relaychain_max_staleness` or read a
  commit by its hash, and refuses its other reads. A health check should run `SELECT relaychain_position()`. Set
  `max_staleness_cap` to the value of `max_staleness` to refuse as before.

### Commands and the change feed

- `relaychain mirror` needs `--yes` to delete, force or bring back a ref. Add it to scripts that repeat a single copy.
- `relaychain_log` has rows of kind `gap`, without a `ref`, for a mirrored database. Leave them out where a query
  expects a `ref` in every row. An event of the change feed may have `gaps`, and no changes.
- `status` has the columns `WHOLE` and `HITS`.
- In the results of `bench`, read `whole_seconds` in place of `copy_seconds`.

### Stored data

- `TIMESTAMP` columns follow `time_zone`, and the default zone is UTC whatever the machine's. Stored values are taken as
  UTC. Correct those that were written in another zone with `UPDATE t SET ts = CONVERT_TZ(ts, 'THAT ZONE', '+00:00')` in
  a UTC session. See [Dates and times](../docs/reference/types.md#dates-and-times).
- Trailing spaces no longer count under `utf8mb4_general_ci`, `utf8mb4_bin` and MySQL's other PAD SPACE collations, and
  an index on such a column no longer serves `ORDER BY` or fast lookups. Give the column a `0900` collation to keep both
  as they were. Otherwise `'a '` is a duplicate of `'a'`: a unique key keeps the pairs that it has, but an `ALTER TABLE`
  that rewrites the table fails on them. Find them with `GROUP BY c HAVING COUNT(*) > 1`.
- A `CHAR` is stored without trailing spaces. Use `VARCHAR` to keep them. Old values keep theirs until
  `UPDATE t SET c = RTRIM(c)`.
- Stored generated columns and indexes on expressions keep what a function gave before it was corrected. Drop and add
  again those that use a date or JSON function, a spatial measure or relation, or any function on other than plain texts
  and numbers, and those that pad, cut or search texts outside ASCII.
- Integers above 2^53 that were stored in JSON stay rounded. Load them again.
- `CREATE TABLE t (b INT, a INT) AS SELECT a, b ...` put the values into the wrong columns, and now gets error 1235.
  Declare the query's columns in its order, or create the table and then `INSERT ... SELECT`. Check the tables that were
  made this way.

### Branches and revisions

- The default branch cannot be deleted or renamed, and a new `main` no longer takes its place. Use
  `CALL relaychain_default_branch('NAME')` first. Each database keeps the default that it has.
- `dolt_reset('--hard')` fails if it would undo nothing after a write that was committed without a message. Give it the
  commit that the error names.
- `AS OF` a time is read in `time_zone`. Add `+00:00` to times that are meant as UTC in a session with another zone.
- `AS OF` a time that the node's log no longer has gives error 1049. Ask `` `atlas/main~0` `` for the answer by commit
  dates.
- A hash of another database's commit gives error 1049. Copy between databases with `relaychain mirror` or `dolt push`.

### Transactions and locks

- Transactions that use `FOR UPDATE` or `SERIALIZABLE`, or write a row without changing it, can get error 1213. With
  `READ COMMITTED`, which Django sets, or `LOCK TABLES ... WRITE`, it can come at any statement. Run the transaction
  again. See [Clashes and locks](../docs/reference/sql.md#conflicts-and-locks).
- `NOWAIT` and `SKIP LOCKED`, which did nothing, are refused. Leave them out.
- DDL ends a transaction, as in MySQL, so later statements commit one by one. Send `START TRANSACTION` again after it.
  Earlier writes become a commit of their own, and stay committed if the DDL fails.
- `SET TRANSACTION` holds for the next transaction only. Write `SET SESSION TRANSACTION` to keep it.
- `GET_LOCK` works only on the first primary by name, since two nodes could give out one lock. Point migration tools at
  that node.

### Sessions and drivers

- A variable or `sql_mode` flag that was accepted and ignored, such as `max_join_size` or the collation of `SET NAMES`,
  now has its effect or gets error 1235. Remove the refused `SET`. See [Variables](../docs/reference/sql.md#variables).
- Error 1180 has SQLSTATE 08007, or HY000 if the write is known to have happened. After 08007, Go's driver closes its
  connection: look on a new one. Many errors that were 1105 or HY000 have MySQL's number and state. Match those.
- A client that logs in with `latin1` is taken at its word. If it sends UTF-8, as `mariadb` may under the C locale, set
  its character set to `utf8mb4`. Character sets other than those in [Drivers](../docs/reference/sql.md#character-sets) are
  refused.
- A node's cursors hold at most 4 GiB. Stream a larger result without a cursor.

### Writes and schemas

- The default `sql_mode` is MySQL's: a write fails if it divides by zero, stores a zero date, or reads a text such as
  `'12x'` as a number. For the earlier behaviour, `SET sql_mode = 'ONLY_FULL_GROUP_BY'`.
- An `UPDATE` or a `LOAD DATA` whose number does not fit fails. Use `UPDATE IGNORE`, or `LEAST` in the load's `SET`, to
  keep the nearest one.
- `TRUNCATE` and `ALTER TABLE ... AUTO_INCREMENT` no longer lower the counter. To count from 1, drop the table on every
  branch and create it again. A column that has used up its values gives error 1467 rather than 1062.
- Dropping a column keeps the rest of each index that has it, so a unique key may refuse the change. Drop the index
  first.
- A `YEAR` column takes a constant of one or two digits for a year, as in MySQL.

### Queries and functions

- A join without `ORDER BY` may give its rows in another order. Add one where the order matters.
- A scalar subquery in `WHERE` that has several rows is an error, as in MySQL: use `IN`. A few rare subqueries are
  refused; [a table](../docs/reference/types.md#subqueries-that-are-refused) says what to write.
- Integer arithmetic that overflows, or an unsigned difference below zero, gives error 1690 instead of wrapping around.
  `CAST` an operand to `DECIMAL` or `SIGNED`.
- `'\_'` and `'\%'` keep their backslash, as in MySQL. Drop it where you meant a wildcard or the bare character.
- `$1` in the replacement of `REGEXP_REPLACE` stands for a group. Write `\\$` for a dollar sign. `RAND(seed)` gives
  MySQL's numbers.
- JSON is printed as in MySQL, with spaces, shorter keys first and `1.0` for a whole double, and a `TIME` has no
  fraction of zeros. Parse such values rather than compare their text.
- `JSON_VALUE` takes two arguments. `CAST` its result.
- A day that does not exist is `NULL` in a function, and an error in a comparison or a write. Use `LAST_DAY` for the end
  of a month.
- Measures in SRID 4326 are in metres, and its edges follow the globe. For degrees on a plane, pass `ST_SRID(g, 0)`,
  which `ST_Centroid`, `ST_ConvexHull` and `ST_Envelope` now need, as do relations and measures in other geographic
  systems. Write `GEOMETRYCOLLECTION EMPTY` for `POINT EMPTY` and the like.
- `GTID_SUBTRACT`, `IS_BINARY`, `LAST_INSERT_UUID`, `VALIDATE_PASSWORD_STRENGTH`, `VECTOR_TO_STRING` and `FROM_VECTOR`
  are refused. `VEC_TOTEXT` prints a vector.
