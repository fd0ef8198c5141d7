# Upgrading a loaded cluster

The changelog had gathered five overlapping steps on the order of an upgrade, each written for one change. One said to upgrade the primaries together, and
the docs said one at a time. So a cluster of `1252a5d` was loaded and upgraded to find the one procedure.

It had 3 primaries, 2 relays and 4 replicas on one machine. It held a table of 21 columns of many types, an import of 400,000 rows (54 MB), 300 branches of which 40 were deleted and
created again, 40 tags, a second user, a mirror of a Dolt 2.3.0 server, a seed, and a replica that was stopped before the import.
Two readers ran throughout, and one writer until the primaries' turn.

| Run | Result |
|---|---|
| To `f605e54`, with the stopped replica started in the replicas' turn | Nothing was lost. But that replica was `ready`, and the status had no problem, while its read failed with error 1297 after 10 s: an old relay lacks `relaychain.read.1`. It mended itself once the relays were upgraded |
| To `f605e54`, on a smaller cluster, the leader first, with writes through all three primaries | The upgraded one led again, and the two old ones waited at its first command. Writes all but stopped until a second was upgraded. All 88 confirmed rows were on every node, once each |
| All nodes of a smaller cluster killed under writes, and started with the new binary | All 65 confirmed rows and the import were on every node |
| To `f823f9b`, by the procedure that the changelog now has | No write failed, and reads failed only on the replica that was restarting |

After the first and the last run, every node had the rows, refs and log that `1252a5d` had shown, and passed `verify`, also after `gc --full`. The log had one new row, the mirror's gap.
The feed gave the same events from a stored position, the mirror went on, `AUTO_INCREMENT` continued above every branch's values, and the old seed started a replica.
The examples in that commit's README and docs that run beside `relaychain up` still worked. Those for several machines and for recovery were not run.

No code was changed. Keeping the old bulk service would have spared the lagging replica, at the price of a second way to move chunks that only an upgrade uses.
The procedure instead starts such a follower last, and pauses writes while the primaries restart.

The check added two steps about old rows. A `CHAR` keeps the trailing spaces that it was stored with. A unique key under a PAD SPACE collation keeps both `'a'` and `'a '`,
and an `ALTER TABLE` that rewrites the table then fails with error 1062.

## From both releases

The same procedure was run from `1252a5d` and from `5677a85`, to `5cc6063` and again to `58fb315`. Each cluster had 9 nodes, 200,000 rows, 200 branches of which 30 were
created again, 30 tags, a second user, a mirror, a seed, and a replica that was stopped before the load. One writer and one reader ran beside the upgrade.

No write failed, and reads were refused only on a replica that was restarting. New followers stayed current under old relays and under old primaries. Afterwards every node had the
rows, refs, log and feed that the old release had shown, and passed `verify` after `gc --full`. The scripts in each release's README and docs that run beside `relaychain up`
worked with the new program, on a directory that the old one had made. Those for several machines were not run.

## From `9cc68fa`

The changelog again had single steps and no order. Each cluster had 3 primaries, 2 relays and 8 replicas: one had joined with a token, one was stopped before the load, and one was forgotten.
It held 100,000 rows, 200 branches of which 40 were deleted and 20 created again, 20 tags, a user with a grant, a removed user, a protection, and a mirror of a Dolt server.
Every primary took commits of 1, 300 and 20,000 rows throughout, and Dolt of 1 and 500. A reader on each node checked the sum of the latest commit at its position. The load average was 300 to 500, on 20 cores.

| Run | Result |
|---|---|
| To `e854a29`, the leader last, with only one-row writes while the primaries restart | No error but on the node that restarted |
| The same, with no pause | 45 commits of 300 rows or more were refused with error 1297, one of them by the last old primary. None landed |
| To `161918e`, the leader first, with no pause | An upgraded primary led beside an old one, and the mirror stopped at a commit of 500 rows. Once all were upgraded, every node refused reads of its database as stale: 594 reads. It caught up about 19 s after the last restart |
| To `161918e`, the leader last, twice | The old leader took 8 s and 4 s to stop. The other primaries refused two reads and a write in one run, and a write in the other, with error 1297 |

So the procedure pauses the sources of mirrors, and lets small writes go on, which the last one could not.

After the two runs to `e854a29`, all 12 nodes had every confirmed row, no refused one, and the old refs and log, and passed `verify`. The feed gave the old events, with the new field `access`.
The grant, the removal, the protection and the forgotten name held, the old token was refused, and a new one admitted. The runs to `161918e` lost no row of the writers either, but their script miscounted Dolt's commits, which hid the comparison of refs.
The scripts in seven pages of `9cc68fa`, the README among them, worked with `161918e` on directories that the old program had made.

The procedure passed again to `5169c33`. But in four of five runs to that commit or to `e854a29`, the stopped replica was ready and yet took a minute longer to become whole. `cf7c7fd` mends such a wait, and two runs to `3698c94`, which did not compare the data, had none.

Not run: links with a delay, so no new node tried datagrams with an old one; several machines; and a rolling upgrade from the releases before.
