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

## From db34dfc, across versions of the protocol

A cluster of 3 primaries, 2 relays in a chain and 4 replicas went to `fba1b24c` by the changelog's five steps, on two busy cores. It had 200,000 rows, 300 branches
of which a third were deleted and some created again, tags, users, a protection, a token and a mirror. One replica was stopped beforehand, and one forgotten.
Three writers ran on each primary throughout, and a reader on each running node. The followers were left on the old program for 35 s, which is more than the default `max_staleness`.

Of 11,225 confirmed writes, every node had each once; 14 more had an unknown outcome. 20,034 reads were answered, and none went backwards. No request failed except on a node that
was restarting, and the primaries took 5.7 s for that. Every node had the old rows, refs and log, and passed `verify` after `gc --full`.

One step was wrong. `wait --whole` cannot pass while any follower is stopped, and the changelog did not say what to do then. The stopped replica caught up when it was started last.

A second run added a replica that had joined with a token, and gave another `keep = ["atlas/main"]`. It had the same outcome, with 18,497 confirmed writes and 27,434 reads.
There the primaries took 10.5 s from SIGTERM until all were ready.
