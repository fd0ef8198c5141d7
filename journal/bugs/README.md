# Bugs

One file for each bug: who found it, how it showed, its cause, its fix, its test and what the fix cost. Grade 1 loses confirmed data,
revives a branch, passes a right or ends a node. Grade 2 is a wrong answer or a hang. Grade 3 breaks another promise, or is a weak test.

## 1. Collection, voters and disks

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [A chained write that only its own voter can read is confirmed, and stalls the others](chained-write-confirmed-unread.md) |
| 1 | fixed | [A collection removes chunks that a copying voter has just stored](collection-eats-voters-copy.md) |
| 1 | fixed | [With its directory deleted, a node confirms writes, and `verify` says "whole"](deleted-data-goes-unnoticed.md) |
| 1 | fixed | [A follower that has stopped at a fork deletes its directory for one wrong byte](follower-discards-only-copy.md) |
| 1 | fixed | [A voter on a full disk exits when it tries to empty itself](full-voter-exits-when-emptying.md) |
| 1 | fixed | [One wrong byte in an old record of an only primary's Raft log hangs it, and `promote` then drops confirmed writes](lone-primary-drops-raft-log.md) |
| 1 | fixed | [A promotion lands a merge that the group refused, and loses the writes after it](promotion-revives-refused-merge.md) |
| 1 | fixed | [The old members form a group again after a replacement](q5-old-members-form-a-group.md) |
| 1 | fixed | [A former primary that comes back with its disk gets its vote before it has the new data](readded-voter-votes-before-copy.md) |
| 1 | fixed | [`voter remove` can leave a confirmed commit on one voter of three](removed-voters-take-only-copies.md) |
| 1 | fixed | [A replica collects the last whole commit of a branch that is renamed while an import is on its way](replica-collects-renamed-branch.md) |
| 1 | fixed | [`seed` cannot save a node whose directory was deleted under load](rescue-seed-panics.md) |
| 1 | fixed | [`verify --config` on a crashed voter deletes the chunks of a confirmed commit](verify-collects-confirmed-commit.md) |
| 2 | fixed | [A waiver is granted, and a voter may empty itself, on entries that another has only applied](applied-is-taken-for-saved.md) |
| 2 | fixed | [One unreadable sector in the index stops an only primary, though parity covers it](bad-sector-in-index.md) |
| 2 | fixed | [One damaged chunk under the last write keeps an only primary down, and `promote` cannot help](damaged-chunk-stops-only-primary.md) |
| 2 | fixed | [While branches are deleted, a restarted replica never gets an import](deletes-starve-replica-fill.md) |
| 2 | fixed | [A primary whose store cannot write takes writes until it chokes, and then all reads stop](failing-store-stops-all-reads.md) |
| 2 | fixed | [A distant voter falls behind without end while commits of 400 kB are made](far-voter-falls-behind-imports.md) |
| 2 | fixed | [Around an election, a voter that has a majority answers a connection with its own bound from an earlier position](voter-with-majority-reads-behind.md) |
| 2 | fixed | [`wait --whole` passes for a follower that was just emptied](wait-whole-counts-wiped.md) |
| 3 | fixed | [An unreadable sector in a log is not taken for damage](bad-sector-in-log.md) |
| 3 | fixed | [A relay does not mend an unreadable sector of a pack for a replica's read](bad-sector-in-pack.md) |
| 3 | fixed | [A load by hash that its asker has called off goes on at the source](cancelled-load-goes-on.md) |
| 3 | fixed | [A reader's open cursors take a voter's room, and stop all writes](cursors-fill-voters-disk.md) |
| 3 | fixed | [In a cluster that was ever promoted, a damaged `MANIFEST` leaves the old files for good](damaged-copy-stays-after-old-promotion.md) |
| 3 | fixed | [The change feed answers 500 while a damaged log is mended](feed-answers-500-while-mending.md) |
| 3 | fixed | [A follower that has stopped at a fork and lacks a commit cannot be seeded](forked-gap-cannot-be-seeded.md) |
| 3 | fixed | [A big `COMMIT` on a primary whose disk has just filled gets error 1105, and not 1297](full-disk-gives-unknown-error.md) |
| 3 | fixed | [A voter that sits out waits a minute for a snapshot that would fit by now](full-voter-rests-too-long.md) |
| 3 | fixed | [A whole replica cannot read a kept release by its hash without an upstream](kept-commit-needs-upstream.md) |
| 3 | fixed | [On a small disk, `data/damaged` keeps a voter from ever copying afresh](kept-data-blocks-copy.md) |
| 3 | fixed | [A voter never gives up its spare copies of big commits](kept-shipments-fill-voter.md) |
| 3 | fixed | [Empty replicas that start one after another hold the floor at zero](l4-joiners-hold-floor.md) |
| 3 | fixed | [The first voter whose disk another program fills refuses reads](l7-first-full-voter.md) |
| 3 | fixed | [A new replica that is restarted fetches its first copy again](m6-restarted-copy.md) |
| 3 | fixed | [A voter that is restarted during its snapshot fetches it all again](m6-voter-snapshot-restart.md) |
| 3 | fixed | [One flipped bit in the version digit of `MANIFEST` keeps a follower down](manifest-digit-keeps-node-down.md) |
| 3 | fixed | [`voter replace` refuses to replace an only primary](only-primary-cannot-be-replaced.md) |
| 3 | fixed | [An only primary never repairs a chunk, though its relays have it](only-primary-cannot-repair.md) |
| 3 | fixed | [A promoted relay never repairs a chunk from the other voters](promoted-voter-cannot-repair.md) |
| 3 | fixed | [A power loss while a group grows can leave it stopped](q21-power-loss-while-growing.md) |
| 3 | fixed | [A voter with no room for a snapshot never recovers by itself](q22-no-room-for-snapshot.md) |
| 3 | fixed | [One full voter of three can stop all writes](q23-one-full-voter-stops-writes.md) |
| 3 | fixed | [One wrong pointer in `dolt/` ends the node at the next clone](q24-damaged-roots-kill-node.md) |
| 3 | fixed for any link that is faster than the writes | [A wiped voter may never catch up under steady writes](q28-voter-never-catches-up.md) |
| 3 | fixed | [A backfill holds 64 records in memory, whatever their size](q38-backfill-window.md) |
| 3 | fixed | [Nodes disagree on an old commit for one `gc_interval`](q43-nodes-disagree-on-old-commit.md) |
| 3 | fixed | [A feed consumer that only gets 410 stops the pruning of the whole cluster](refused-consumer-holds-floor.md) |
| 3 | fixed | [A damaged chunk is never mended on a follower that borrows its upstream, or whose relay has `keep`](repair-asks-only-listed.md) |
| 3 | fixed | [A replica that has a `keep`, or was restarted, goes on fetching a deleted import](replica-fetches-deleted-import.md) |
| 3 | fixed | [A relay that is restarted in its first copy loads all the rest by hash](restarted-copy-goes-by-hash.md) |
| 3 | fixed | [A follower is resynced although an entry has just brought it up to the floor](resync-overtaken-by-entry.md) |
| 3 | fixed | [After a power loss, `verify` calls a sound pack of an unfinished copy cut short](saved-copy-overstates-its-packs.md) |
| 3 | fixed | [Under load, one small disk refuses writes that the others have room for](small-disk-refuses-writes-under-load.md) |
| 3 | fixed | [Temporary files and uploads take the last block of a node's disk](temporary-files-take-the-margin.md) |
| 3 | fixed | [Two voters of five that have no room for a snapshot wait for each other for ever](two-cramped-voters-wait.md) |
| 3 | fixed | [On an only primary, `verify` reports lost data for damaged garbage](verify-calls-garbage-lost.md) |
| 3 | fixed | [A whole relay keeps chunks of a deleted branch in its cache](whole-relay-keeps-orphans-in-cache.md) |

## 2. Promotion, backups and upgrades

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [A follower of a backup on trial discovers the living primaries, and stops them](drill-follower-finds-living-primary.md) |
| 1 | fixed | [A promoted old leader gives one position of one epoch a second entry](i2-promoted-old-leader.md) |
| 1 | fixed | [A node that had more is resynced after a second promotion, and a deleted branch returns](i3-second-promotion.md) |
| 1 | fixed | [A backup that is tried out on a spare machine stops the living primaries](i4-restore-drill.md) |
| 1 | fixed | [Old primaries that come back after a promotion go on confirming writes](old-primaries-go-on-writing.md) |
| 1 | fixed | [`promote` says to promote a deposed leader whose log is longer only by uncommitted writes](promote-advises-deposed-leader.md) |
| 1 | fixed | [One lagging voter lets `promote --yes` break up a working group](promote-breaks-working-group.md) |
| 1 | fixed | [`promote` makes an empty cluster of a voter that set its data aside, and so erases the only copy](promote-erases-kept-data.md) |
| 1 | fixed | [`promote` gives up a commit that a running replica with `keep` has whole](promote-gives-up-keep-replicas-commit.md) |
| 1 | fixed | [`promote` gives up a commit that a running survivor has](promote-gives-up-survivors-commit.md) |
| 1 | fixed | [`promote` passes over a voter that does not say what its Raft log has](promote-ignores-refused-survey.md) |
| 1 | fixed | [A promotion without `--force` loses what only a joined replica has](promote-misses-joined-replica.md) |
| 1 | fixed | [`promote` never asks a replica that joined with a token](promote-passes-over-joined-replica.md) |
| 1 | fixed | [`promote` refuses the crashed voter that has every write, and names a relay that has fewer](promote-points-to-worse-node.md) |
| 1 | fixed | [`promote` takes a running replica for dead if its HTTP connections are all in use](promote-takes-busy-survivor-for-dead.md) |
| 1 | fixed | [`promote --dir` takes a node that has moved for dead, and loses its confirmed writes](promote-takes-moved-node-for-dead.md) |
| 1 | fixed | [`promote` takes a relay that never finished its first copy, with no `--force`](promote-takes-unfinished-copy.md) |
| 1 | fixed | [`promote` takes a running node for dead if `--survivor` has its peer or SQL port](promote-takes-wrong-port-for-dead.md) |
| 1 | fixed | [`promote` drops the confirmed writes that follow one unfetched commit in a voter's Raft log](promoted-voter-drops-its-log.md) |
| 1 | fixed | [A promotion with no survey loses a confirmed row and brings a deleted branch back](q3-promotion-revives-branch.md) |
| 1 | fixed | [Primaries that all start from old disks confirm a second write at a used position](q4-old-disk-takes-writes.md) |
| 1 | fixed | [A commit that a promotion gave up, and that was pushed again, is not copied to a new voter](repushed-lost-commit-not-copied.md) |
| 1 | fixed | [`seed s3://bucket/atlas` succeeds, into a local folder](seed-takes-url-for-directory.md) |
| 1 | fixed | [A replica that joins a backup on trial is sent to the living relays, and stops the living primaries](trial-join-stops-living-cluster.md) |
| 1 | fixed | [After a promotion, `up` starts the old primaries, and they confirm writes](up-restarts-old-primaries-after-promotion.md) |
| 1 | fixed | [`verify --data` passes a directory with no backup in it, and `promote` makes an empty cluster of it](verify-passes-no-backup.md) |
| 2 | fixed | [A `promote` that fails has begun an epoch, and that relay then stops all primaries](failed-promote-stops-cluster.md) |
| 2 | fixed | [A position that a restore has lost passes as a minimum position](i1-restore-defaults.md) |
| 2 | fixed | [`promote` that is killed between a relay's files can neither be run again nor served](i7-promote-killed.md) |
| 2 | fixed | [Renewing a promoted relay's certificate makes it a relay's again](i7-renew-after-promotion.md) |
| 2 | fixed | [A write that a promotion gave up still passes as a minimum position](lost-commit-passes-min-position.md) |
| 2 | fixed | [`AUTO_INCREMENT` gives a value twice after a restore](q39-auto-increment-after-promotion.md) |
| 2 | fixed | [A promotion changes the default branch with no error](q40-promotion-changes-default.md) |
| 2 | fixed | [Skewed clocks can give a later epoch a lower number](q41-skewed-clocks-order-epochs.md) |
| 2 | fixed | [After the promotion of a relay, the rebuilt group cannot start from cold](runbook-promotion-cannot-restart.md) |
| 2 | fixed | [`seed` of a removed voter exits with 0](seed-of-a-removed-voter.md) |
| 2 | fixed | [`seed` of a node that has stopped after a promotion exits with 0](seed-of-stopped-node-exits-0.md) |
| 2 | fixed | [A backup that is promoted on a relay brings a revoked token back](seed-on-relay-keeps-tokens.md) |
| 2 | fixed | [A relay that has stopped at a fork goes on handing out the abandoned entries](stopped-relay-spreads-its-fork.md) |
| 2 | fixed | [A stored view with a date literal or `LIKE 'a\_%'` cannot be read](stored-view-unreadable.md) |
| 2 | fixed | [`verify` passes a backup that `promote` refuses](verify-passes-backup-that-promote-refuses.md) |
| 2 | fixed | [After a relay is promoted, `wait` passes while a replica still serves a deleted branch](wait-forgets-followers-after-promotion.md) |
| 2 | fixed | [After a follower is promoted, `wait` passes while a joined replica still serves the old state](wait-misses-joined-after-promotion.md) |
| 2 | fixed | [In an upgraded cluster, `wait` after a promotion passes while a joined replica serves a deleted branch](wait-misses-joined-after-upgrade.md) |
| 2 | fixed | [After a restore, `wait --whole` passes with "0 of 0" while no follower has the data](wait-passes-after-restore.md) |
| 3 | fixed | [A backup of a contradicted primary cannot be restored if the cluster has a token](backup-of-contradicted-cannot-be-restored.md) |
| 3 | fixed | [A promotion keeps a write, but its position is then called lost](kept-write-called-lost.md) |
| 3 | fixed | [The command that `promote` gives for listing the lost entries is refused](lost-entries-cannot-be-listed.md) |
| 3 | fixed | [With a joined replica, the runbook and the refusal both lead to `promote --force`](no-account-can-promote-past-joined.md) |
| 3 | fixed | [On a relay, a follower's backup from 9cc68fa brings forgotten names back](old-backup-passes-for-survivor.md) |
| 3 | fixed | [A relay's backup from 9cc68fa is restored without the forgotten names](old-relay-backup-readmits-forgotten.md) |
| 3 | fixed | [Promoting a deposed leader can land writes whose clients got an error](promote-lands-refused-write.md) |
| 3 | fixed | [`promote` says that a dead follower was not asked, though it was named](promote-refuses-named-dead-follower.md) |
| 3 | fixed | [`promote` takes a backup whose pack or log is cut short](promote-takes-cut-short-backup.md) |
| 3 | fixed | [After a follower's promotion, `wait` passes while a joined replica serves without proof](promotion-drops-unproven-joined-replica.md) |
| 3 | fixed | [After a promotion, `wait` misses a replica that serves without proof and was not reached](promotion-misses-unreached-replica.md) |
| 3 | fixed | [With 1,000 long names, the order of a promotion is larger than a node takes](promotion-order-too-large.md) |
| 3 | fixed | [An upgraded replica behind a relay of 1252a5d is ready, and its reads fail](q42-upgraded-replica-ready-but-fails.md) |
| 3 | fixed | [`seed` writes a backup into the node's own data directory through a symbolic link](seed-into-own-data-through-link.md) |
| 3 | fixed | [A voter that has not heard from most others lets an undo land without its watches](undo-drops-its-watches.md) |
| 3 | fixed | [The plan of an `undo` passes, though it needs a commit that a promotion lost](undo-plan-passes-lost-commit.md) |
| 3 | fixed | [In an upgrade from 1252a5d, a write that the steps allow makes upgraded followers fail reads](upgrade-small-commit-breaks-reads.md) |

## 3. Rights, and what the cluster has decided

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [A bot's push creates a database, and its branch stays the default](bot-push-chooses-default.md) |
| 1 | fixed | [A users file that lists nobody, and has a mistake, removes nobody](emptied-users-file-keeps-accounts.md) |
| 1 | fixed | [A false list of ancestors rewrites a protected branch, and opens a hidden commit](false-ancestors-rewrite-protected.md) |
| 1 | fixed | [After a promotion, a stopped node cannot be forgotten](forget-misses-node-after-promotion.md) |
| 1 | fixed | [`forget` of a pattern passes over a joined replica that is stopped](forget-pattern-misses-joined.md) |
| 1 | fixed | [A forgotten node gets all later entries when its relay restarts](forgotten-node-fed-after-restart.md) |
| 1 | fixed | [A grant on `istanbul` also opens the database `İstanbul`](grant-opens-dotted-twin.md) |
| 1 | fixed | [A promotion lets forgotten keys and revoked tokens in again, and ends mirrors](i5-promotion-forgets.md) |
| 1 | fixed | [An election shortens the history that is kept](i6-history-follows-leader.md) |
| 1 | fixed | [A removed user reads on for ever at a joined replica that is cut off](j1-removed-user-reads-on.md) |
| 1 | fixed | [An imported password works on after it is changed](j2-old-password.md) |
| 1 | fixed | [A token outlives the admin who made it, and nothing lists it](j3-token-outlives-admin.md) |
| 1 | fixed | [A plain writer replaces a protected default branch](j4-protected-default.md) |
| 1 | fixed | [A branch of the same name hides a protected tag](j4-protected-tag.md) |
| 1 | fixed | [A change of `keep` during a collection stops all reloading](keep-change-blocks-user-removal.md) |
| 1 | fixed | [Two databases of 9cc68fa that differ like `İstanbul` and `istanbul` still share grants](old-lookalikes-share-grants.md) |
| 1 | fixed | [A limited user who knows a chunk's address can push a commit that reads it](q31-push-builds-on-hidden-chunk.md) |
| 1 | fixed | [A removed, imported admin operates the cluster through a primary that is copying](removed-admin-acts-at-emptied-voter.md) |
| 1 | fixed | [A removed admin operates the cluster through a primary that has just restarted](removed-admin-acts-at-late-voter.md) |
| 1 | fixed | [A removed user reads on in an open transaction on a node that is cut off](removed-user-reads-on-in-transaction.md) |
| 1 | fixed | [A relay that restarts alone serves chunks to a forgotten key](restarted-relay-feeds-forgotten.md) |
| 1 | fixed | [An imported password outlives `user remove` if the name was used before](reused-name-keeps-imported-password.md) |
| 1 | fixed | [A revoked token joins through a primary that has just restarted](revoked-token-joins-late-voter.md) |
| 1 | fixed | [A backup in a directory that exists can be read by every account on the machine](seed-readable-by-all.md) |
| 1 | fixed | [A session from before `user import` is not bound by `user revoke`](session-from-before-import-keeps-role.md) |
| 1 | fixed | [A promotion restarts a mirror that was stopped long ago](stopped-mirror-returns.md) |
| 1 | fixed | [Behind a relay's NAT, a token gets a certificate for that relay's host](token-certifies-relays-address.md) |
| 1 | fixed | [A limited user reads hidden rows from another user's upload](upload-opens-hidden-branch.md) |
| 2 | fixed | [`SHOW CREATE TABLE` gives a limited user the highest key of a hidden branch](counter-shows-hidden-keys.md) |
| 2 | fixed | [One dead voter of 9cc68fa blocks `forget`, `token` and `mirror` after an upgrade](dead-old-voter-blocks-decisions.md) |
| 2 | fixed | [A branch that comes first hides a protected tag](earlier-branch-hides-protected-tag.md) |
| 2 | fixed | [A push to a hidden branch retries for ever](j6-push-to-hidden-branch.md) |
| 2 | fixed | [A mistake on a scratch branch stops main from generating keys for good](j7-counter.md) |
| 2 | fixed | [A narrower grant says "Done" and changes nothing](j8-narrower-grant.md) |
| 2 | fixed | [In a rush of first logins, right passwords get "Access denied"](login-rush-wrong-password.md) |
| 2 | fixed | [A forgotten pattern covers a joined replica that was promoted](pattern-forgets-promoted-primary.md) |
| 2 | fixed | [A relay's key can report under any follower's name](q10-relay-reports-for-anyone.md) |
| 2 | fixed | [A replica keeps following a forgotten relay that it lists](q9-forgotten-relay-still-used.md) |
| 2 | fixed | [A removed, imported admin promotes a primary that is cut off](removed-admin-promotes-cut-off-voter.md) |
| 2 | fixed | [A user who is shut out keeps its named locks](shut-out-user-keeps-named-lock.md) |
| 2 | fixed | [Just after an upgrade, `mirror --stop` says that it is done, and the mirror goes on](stop-after-upgrade-does-nothing.md) |
| 2 | fixed | [`voter add` accepts a running relay's name](voter-add-takes-relays-name.md) |
| 2 | fixed | [`wait` passes while a cut-off joined replica with `serve_without_proof` serves a deleted branch](wait-drops-unproven-joined-replica.md) |
| 2 | fixed | [`wait` passes while a cut-off replica serves, after a boot from its image, `forget --undo` or a promotion](wait-misses-process-out-of-sight.md) |
| 2 | fixed | [`wait` passes while a cut-off replica serves a deleted branch, once its name is started elsewhere](wait-misses-replaced-process.md) |
| 2 | fixed | [`wait` passes while a joined replica that has just come back serves a deleted branch](wait-misses-returned-replica.md) |
| 3 | fixed | [A user with grants cannot push or fetch while other branches are being deleted](delete-elsewhere-fails-limited-push.md) |
| 3 | fixed | [`forget` of a mistyped token's ID says that it is forgotten](forget-of-mistyped-token-passes.md) |
| 3 | fixed | [`forget` of a mistyped token's ID passes at the second try, or if a character is missing](forget-of-shortened-token-passes.md) |
| 3 | fixed | [A second `user import` brings back a removed admin, with the password that had ended](import-revives-removed-admin.md) |
| 3 | fixed | [A user who may not read some default branch cannot list routines](limited-user-cannot-list-routines.md) |
| 3 | fixed | [A relay that missed the upgrade silences the upgraded replicas below it](old-relay-silences-upgraded-replica.md) |
| 3 | fixed | [A limited user's lawful push is refused](q30-lawful-push-refused.md) |
| 3 | fixed | [With `discover = false`, a replica may never go back to a readmitted relay](readmitted-relay-stays-shunned.md) |
| 3 | fixed | [A removed admin lists the present users and tokens at an emptied primary](removed-admin-lists-users-at-emptied-voter.md) |
| 3 | fixed | [A token of an own account is refused by the other primaries](token-dies-with-its-primary.md) |
| 3 | fixed | [The plan of an `undo` passes, though its branch would hide a protected tag](undo-plan-passes-hidden-tag.md) |
| 3 | fixed | [In a rolling upgrade, a pause of 5 s takes the last old primary out of service](upgrade-blip-stops-old-primary.md) |
| 3 | fixed | [`wait` forgets a replaced process too early](wait-forgets-replaced-process.md) |
| 3 | fixed | [After a change of leader, `wait` counts a process that had stopped in order](wait-outlasts-orderly-stop.md) |

## 4. Mirrors and pushes

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [A clone in the place of a source that changed unseen after a collection deletes branches](clone-after-collection-deletes-branches.md) |
| 1 | fixed | [A source that is replaced by a `dolt clone` of itself makes the mirror delete every branch but main](clone-of-source-deletes-all-branches.md) |
| 1 | fixed | [Once a delete is older than `min_history`, a copy or a restored source brings the branch back](copy-revives-branch-after-pruning.md) |
| 1 | fixed | [After an election, a mirror of another cluster follows a lagging node backwards](mirror-goes-back-after-election.md) |
| 1 | fixed | [Behind Dolt 2.5.0 or later, a mirror misses deletes and re-creations](mirror-loses-padded-journal.md) |
| 1 | fixed | [A mirror jumps back over many changes and applies them a second time](mirror-replays-old-pushes.md) |
| 1 | fixed | [A mirror brings a deleted branch back after its Dolt source collects](mirror-revives-branch-after-gc.md) |
| 1 | fixed | [The `mirrors` setting destroys a database's own writes without asking](mirrors-setting-overwrites.md) |
| 1 | fixed | [A new URL in `mirrors` that names a clone without its remote deletes branches](moved-clone-without-remote-deletes-branches.md) |
| 1 | fixed | [A new URL in `mirrors` that names another database of the same cluster is taken for the same source](new-url-other-database-rolls-back.md) |
| 1 | fixed | [A new URL in `mirrors` that names a clone of the source deletes every branch but one](new-url-to-clone-deletes-branches.md) |
| 1 | fixed | [On a Dolt server that only takes pushes, every restore is followed](q1-restore-after-pushes.md) |
| 1 | fixed | [A mirror follows a restore from a copy made just after a collection](q1-restore-looks-like-collection.md) |
| 1 | fixed | [A restore during an election brings a deleted branch back](q2-restore-during-election.md) |
| 1 | fixed | [A source that is rebuilt with `dolt clone` makes the mirror delete every branch but main](recloned-source-deletes-all-branches.md) |
| 1 | fixed | [A mirror forgets that it saw its source being restored](restore-in-a-running-server.md) |
| 1 | fixed | [A mirror misses a restore when its last root had occurred before](restore-revives-branch.md) |
| 1 | fixed | [A mirror follows a restored source that was written to and collected](restore-then-write-is-followed.md) |
| 1 | fixed | [A mirror follows a restore that lost only a fast-forward and new branches](restore-undoes-release.md) |
| 1 | fixed | [The `mirrors` setting ends a mirror's pause](setting-ends-mirror-pause.md) |
| 1 | fixed | [A mirror that has been quiet since an upgrade follows a collected clone](upgraded-mirror-follows-collected-clone.md) |
| 1 | fixed | [A mirror follows a restore that loses its default branch](withheld-default-hides-restore.md) |
| 1 | fixed | [A mirror deletes or overwrites the database's own default branch without `--yes`](withheld-default-lost-without-yes.md) |
| 2 | fixed | [A mirror that is blocked behind a big commit never grows stale](blocked-mirror-never-grows-stale.md) |
| 2 | fixed | [A table that is loaded from a `dolt dump` lacks `UNSIGNED`, places and whole seconds](dolt-dump-loses-attributes.md) |
| 2 | fixed | [A schema change in a Dolt clone strips `UNSIGNED` and places from the table's other columns](dolt-index-strips-unsigned.md) |
| 2 | fixed | [A `file://` mirror stays on the old directory, and says that it is up to date](file-mirror-stuck-on-old-directory.md) |
| 2 | fixed | [`mirror --follow`, run again at a primary that does not lead, never ends while Dolt is busy](follow-again-at-other-voter-never-ends.md) |
| 2 | fixed | [A repeated `mirror --follow` of another cluster says that it is equal too early](follow-again-ends-too-early.md) |
| 2 | fixed | [`mirror --follow`, run again, never ends while Dolt is busy](follow-again-never-ends.md) |
| 2 | fixed | [A repeated `mirror --follow --yes` never ends while Dolt is busy](follow-yes-again-never-ends.md) |
| 2 | fixed | [A mirror stays fresh for three minutes if its source freezes during the read of its feed](frozen-source-keeps-mirror-fresh.md) |
| 2 | fixed | [A mirror whose user may no longer read the default branch goes on serving it](hidden-default-pauses-nothing.md) |
| 2 | fixed | [A mirror that has lost its source goes on answering, even for `latest`](k10-stale-mirror.md) |
| 2 | fixed | [Over a late link a mirror never gets past a commit of 8 MB](late-link-stalls-mirror.md) |
| 2 | fixed | [A pause that races `mirror --stop` or `--follow --yes` undoes the confirmed command](late-pause-undoes-command.md) |
| 2 | fixed | [A mirror of another cluster takes a collection for a restore](mirror-pauses-after-outage.md) |
| 2 | fixed | [On a slow link a mirror never gets past one big commit](mirror-pieces-choke-slow-link.md) |
| 2 | fixed | [A key of `mirrors` in the wrong letter case makes the cluster's own database stale](misspelt-mirror-makes-database-stale.md) |
| 2 | fixed | [At 1 Mbit/s a mirror of another cluster never gets past one big commit](narrow-link-stalls-cluster-mirror.md) |
| 2 | fixed | [A wholly new tag pauses the mirror of a quiet database](new-tag-pauses-quiet-mirror.md) |
| 2 | fixed | [A mirror of a cluster repeats a delete and a re-creation that a leader of 9cc68fa has copied](old-leader-repeats-recreation.md) |
| 2 | fixed | [One branch name that Dolt takes and the log refuses stops a whole mirror](one-branch-name-stops-mirror.md) |
| 2 | fixed | [A tag and a branch of one protected name at the source stop a mirror, and then all its reads](protected-namesake-stops-mirror.md) |
| 2 | fixed | [The guard of a number's attributes refuses everyday pushes, and misses some erasures](push-guard-refuses-everyday-pushes.md) |
| 2 | fixed | [With push on write, a delete during an outage is lost for good](q32-push-on-write-loses-delete.md) |
| 2 | fixed | [A loop through a Dolt server brings a deleted branch back](q33-loop-through-dolt.md) |
| 2 | open | [A mirror merges a delete and a re-creation, and may not even mark a gap](q34-recreation-keeps-incarnation.md) |
| 2 | fixed | [A clone whose connection is reset once succeeds with two positions mixed](reconnected-clone-mixes-positions.md) |
| 2 | fixed | [A mirror ends for good if a primary dies during a repeated `mirror --follow`](refollow-ends-mirror-silently.md) |
| 2 | fixed | [A big push that is interrupted and run again stops all writes while it is transferred](repeated-push-stops-all-writes.md) |
| 2 | fixed | [A revoked grant at the source cluster makes its mirror delete those branches](source-grant-deletes-branches.md) |
| 2 | fixed | [After a collection at Dolt, a stale mirror is served before it has caught up](stale-mirror-opens-before-catching-up.md) |
| 3 | fixed | [A mirror never gets a big commit over a link that breaks now and then](breaking-link-starves-mirror.md) |
| 3 | fixed | [`mirror` fails if Dolt collects while it runs](collection-fails-mirror-command.md) |
| 3 | fixed | [A database refuses writes for good if the primary that was copying it died](dead-copy-keeps-database.md) |
| 3 | fixed | [Deleting a branch at the source cluster, and then revoking its grant, pauses the mirror](delete-then-revoke-pauses-mirror.md) |
| 3 | fixed | [A delete of a pushed branch, and a collection, pause the mirror](deleted-pushed-branch-pauses-mirror.md) |
| 3 | fixed | [Frequent deletes of other refs keep a mirror or a push from creating a branch](deletes-elsewhere-starve-creation.md) |
| 3 | fixed | [Primaries that name one Dolt server by different URLs pause its mirror at an election](different-urls-pause-mirror.md) |
| 3 | fixed | [Each failed `mirror --follow` at the leader puts staleness off](failed-follow-resets-staleness.md) |
| 3 | fixed | [A repeated `mirror --follow` takes minutes if the busy source has no journal](follow-again-without-journal-never-ends.md) |
| 3 | fixed | [A malformed table on a scratch branch stops `AUTO_INCREMENT` on main](malformed-table-stops-counter.md) |
| 3 | fixed | [A mirror that follows a stale mirror as an admin never grows stale](mirror-of-stale-mirror-serves.md) |
| 3 | fixed | [A mirror of a node with `serve_without_proof` never grows stale](mirror-of-unproven-node-serves.md) |
| 3 | fixed | [A value that Dolt did not round is missed, or rounded on its way](mirrored-value-has-further-places.md) |
| 3 | fixed | [Another host name for the same source pauses the mirror if a branch was created meanwhile](new-host-name-pauses-mirror.md) |
| 3 | fixed | [After a change of the URL to another node of the same cluster, a mirror merges a delete and a re-creation](new-url-misses-recreation.md) |
| 3 | fixed | [A branch that was deleted long ago pauses a mirror when it is checked out again](old-delete-pauses-mirror.md) |
| 3 | fixed | [A mirror takes a promotion's own deletes for a restore of its source, and pauses](promotion-pauses-mirror.md) |
| 3 | fixed | [A push fails if a collection takes the commit that it was told is here](push-loses-head-to-collection.md) |
| 3 | fixed | [A lawful push fails with "chunk is missing" if a collection runs meanwhile](push-races-collection.md) |
| 3 | fixed | [A push is refused for the places of a generated column](push-refused-for-generated-places.md) |
| 3 | fixed | [A frozen leader hangs `dolt_gc()` on the source](q26-paused-leader-hangs-dolt-gc.md) |
| 3 | fixed | [Dolt computes other values from a clone, and pushed rows skip checks](q47-dolt-computes-other-values.md) |
| 3 | fixed | [After a restart, the mirror of another cluster's quiet database misses a delete and a re-creation](quiet-mirror-misses-recreation.md) |
| 3 | fixed | [A refused push makes a lawful push of the same commit fail](refused-push-drops-anothers-upload.md) |
| 3 | fixed | [After a push that lost a race, and a collection, that commit cannot be pushed](rejected-push-blocks-commit.md) |
| 3 | fixed | [A push that must read the root again fails if a collection runs meanwhile](reread-push-dangles.md) |
| 3 | fixed | [A stale mirror fails `information_schema` in databases whose names contain its own](stale-mirror-fails-namesakes.md) |
| 3 | fixed | [A push fails because a twin of it has finished first](twin-push-drops-the-upload.md) |
| 3 | fixed | [Pushes of one commit to different branches make each other fail with "checksum error"](twin-pushes-fail.md) |
| 3 | fixed | [After twin pushes, a push of that commit can fail for a minute](twins-leftover-fails-pushes.md) |
| 3 | fixed | [Two short cuts make a mirror that is busy copying stale](two-blips-make-copying-mirror-stale.md) |
| 3 | fixed | [Two promotions at the source make a mirror take the next delete for a restore](two-promotions-pause-mirror.md) |
| 3 | fixed | [`ALTER`s that cancel out, on a table of 9cc68fa with a `TIME`, clash with another branch's drop or rename](type-note-clashes-with-drop.md) |

## 5. The life of a transaction

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [COMMIT fails with "it is safe to try again, here"; sent again, it answers OK and saves nothing](commit-again-saves-nothing.md) |
| 1 | fixed | [Error 1815 in a SELECT drops the transaction's earlier writes, and the later ones are then autocommitted](internal-error-splits-transaction.md) |
| 1 | fixed | [A dolt_commit without -a owns the writes of other sessions, and its revert deletes them](k6-commit-owns-others.md) |
| 1 | fixed | [Without a primary key, a transaction that updated a row commits after a rival deleted it, so the row lives on and another is lost](keyless-update-misses-rival-delete.md) |
| 1 | fixed | [After a parameter that is too large, the INSERT lands cut short, and each query gets the answer of the one before](long-data-shifts-answers.md) |
| 1 | fixed | [Giving a user one more grant drops the first half of its open transaction, and the second half is autocommitted](new-grant-splits-transaction.md) |
| 1 | fixed | [PREPARE runs an ALTER TABLE and commits it, and EXECUTE runs it a second time](prepare-runs-alter-table.md) |
| 1 | fixed | [Under READ COMMITTED, JDBC commits half a transaction with no exception](prepare-swallows-clash.md) |
| 1 | fixed | [A prepared statement follows a later USE, and reads or deletes in the wrong database](prepared-follows-use.md) |
| 1 | fixed | [A statement that is silently run again stores its own first try's key as LAST_INSERT_ID()](rerun-reads-own-insert-id.md) |
| 1 | fixed | [Under READ COMMITTED, a SELECT that times out or is killed drops the transaction, and COMMIT then says OK](timeout-drops-transaction.md) |
| 1 | fixed | [After error 1180 a `latest` read says that the write did not happen, and then it lands; the advised retry doubles it](write-lands-after-look.md) |
| 2 | fixed | [A read with AS OF 'main' is not checked by FOR UPDATE or SERIALIZABLE](as-of-branch-unlocked.md) |
| 2 | fixed | [An autocommit statement that reads a busy branch is run again without end, and stops all writers of its own branch](copy-from-busy-branch-blocks-writers.md) |
| 2 | fixed | [DELETE without a condition does not clash on a table that has AUTO_INCREMENT](delete-all-misses-rival.md) |
| 2 | fixed | [After a PREPARE fails, EXECUTE runs the earlier statement of that name again](failed-prepare-keeps-old.md) |
| 2 | fixed | [A transaction that updates a guarding row commits on what a key refused, after a locker has changed that](guard-misses-key-check.md) |
| 2 | fixed | [A write that changes nothing gives position 0, so a retry reads the old value on a replica](k1-repeated-write.md) |
| 2 | fixed | [A named lock that a change of voters has voided becomes valid again](k14-void-lock-valid-again.md) |
| 2 | fixed | [An autocommitted INSERT ... WHERE NOT EXISTS inserts a row that a rival has just inserted](k2-insert-if-absent.md) |
| 2 | fixed | [KILL frees a named lock while its holder's write is still on its way; the write lands under the next holder](lock-freed-before-write-lands.md) |
| 2 | fixed | [After the first primary crashes, the last holder's write lands under the next holder of a named lock](lock-holders-write-outlives-restart.md) |
| 2 | fixed | [A commit that protected an unchanged row of a busy branch starves, and holds up its own branch](lock-on-busy-branch-starves-commit.md) |
| 2 | fixed | [After a lost connection a `latest` read misses the write, which then lands](look-after-lost-connection.md) |
| 2 | fixed | [With autocommit off, PREPARE or USE forgets a savepoint that opened the transaction](prepare-drops-savepoint.md) |
| 2 | fixed | [A prepared GET_LOCK does not show the last holder's work, so the lock guards nothing](prepared-lock-reads-old.md) |
| 2 | fixed | [A lock on a guard row does not stop a rival that updates that row](q11-guard-row-updated.md) |
| 2 | fixed | [Two racing RENAME TABLEs of one table both succeed, and its rows are then in two tables](racing-renames-copy-table.md) |
| 2 | fixed | [RENAME TABLE log TO old, fresh TO log beside a writer leaves confirmed rows out of `old`, and puts them in the new table](racing-swap-leaves-rows-behind.md) |
| 2 | fixed | [SET autocommit = 1 silently moves a read lock's position](read-lock-ends-with-autocommit.md) |
| 2 | fixed | [SERIALIZABLE allows write skew through a row that INSERT IGNORE or error 1062 has found](serializable-ignores-key-checks.md) |
| 2 | fixed | [SET @x = (SELECT ...) skips READ COMMITTED, the minimum position and table locks](set-subquery-reads-old.md) |
| 2 | fixed | [An upsert through a unique key commits although another has since added a row with its primary key](upsert-ignores-absent-key.md) |
| 2 | fixed | [After a change of voters a named lock has two holders, and the old one can commit](void-lock-commits-at-late-voter.md) |
| 3 | fixed | [dolt_add and dolt_commit make no commit of another connection's writes](add-then-commit-makes-no-commit.md) |
| 3 | fixed | [A statement that is killed while it waits for its position gets error 1297, "safe to try again"](killed-query-says-try-again.md) |
| 3 | not repeated | [Writers of one branch stalled twice on an overloaded machine](q37-writers-stalled.md) |
| 3 | fixed | [The snapshot outlasts ROLLBACK TO an early savepoint, and an undone insert makes plain reads clash](q49-savepoint-and-undone-insert.md) |
| 3 | fixed | [A row that was written and then undone by ROLLBACK TO is not protected, so the commit succeeds after a rival changed it](undone-write-is-not-protected.md) |
| 3 | fixed | [A write that takes the first rows of a table clashes with any insert at its far end](unread-rows-clash-with-write.md) |

## 6. The planner picks the wrong rows

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [UPDATE of a table with an alias loses its ORDER BY, and with LIMIT changes the wrong rows](aliased-update-loses-order.md) |
| 1 | fixed | [A BIGINT key sent as a text also matches its neighbours, and DELETE removes their rows](bigint-as-text-matches-neighbours.md) |
| 1 | fixed | [Deleting the parent `'Maße'` cascades to the children of the parent `'Masse'`](cascade-takes-twins-children.md) |
| 1 | fixed | [A join of four tables with commas drops a condition of the WHERE, so a DELETE removes rows that do not match](comma-join-drops-condition.md) |
| 1 | fixed | [A comment for a later version of MySQL, or for MariaDB, is run, and can delete rows](comment-for-later-version-is-run.md) |
| 1 | fixed | [DELETE from one partition empties the whole table](delete-partition-empties-table.md) |
| 1 | fixed | [Beside a constant such as 0.5, the planner takes a very large or very small DOUBLE for zero; fast lookups do not](double-beside-decimal-constant.md) |
| 1 | fixed | [A text of digits that is no member of an `ENUM` matches the member at that place, and a `DELETE` removes its rows](enum-text-matches-by-place.md) |
| 1 | fixed | [A hexadecimal literal does not equal its number, so a DELETE that tests a flag removes every row](hex-number-compared-as-text.md) |
| 1 | fixed | [On an indexed column, `= 'text' COLLATE ...` ignores the collation, so a search misses rows and a DELETE removes too many](index-ignores-collate.md) |
| 1 | fixed | [A join of two indexed text columns with different collations loses matches, and a DELETE of the unmatched removes them](join-of-two-collations-loses-rows.md) |
| 1 | fixed | [A join of dolt_diff() with a table reads the diff's columns for the table's, so a DELETE of what changed removes every row](join-with-diff-reads-wrong-columns.md) |
| 1 | fixed | [A join on `constant AND (x OR y)` ignores the constant condition](join-with-or-drops-condition.md) |
| 1 | fixed | [A date in a stored document is greater than every `DATE`](json-date-compares-backwards.md) |
| 1 | fixed | [LEFT JOIN ... ON a.k = b.k AND b.kind = 'rail' matches only the first row if `kind` is an ENUM, and a DELETE removes the rest](left-join-on-enum-loses-matches.md) |
| 1 | fixed | [DELETE from the optional side of a LEFT JOIN removes an unmatched row of NULLs from a table without a key](left-joined-delete-takes-null-row.md) |
| 1 | fixed | [Literals in a derived table, `VALUES` or a `UNION` override a column's collation](listed-texts-override-column-collation.md) |
| 1 | fixed | [The collation that a client names at login is ignored](login-collation-is-ignored.md) |
| 1 | fixed | [A quotient does not equal the `MAX` of that quotient](quotient-misses-its-own-max.md) |
| 1 | fixed | [`WHERE RAND() < 0.5` keeps all rows or none](random-condition-drawn-once.md) |
| 1 | fixed | [A join on BETWEEN ignores the WHERE, so a SELECT counts and a DELETE removes rows that do not match](range-join-drops-where.md) |
| 1 | fixed | [`(a, b) IN (list)` takes NULL for a value, so a DELETE removes rows that it should keep](row-in-list-null.md) |
| 1 | fixed | [`t.*` has its columns in another order after JOIN ... USING, so INSERT ... SELECT stores them in the wrong columns](star-of-using-reordered.md) |
| 1 | fixed | [In a subquery, LIKE keeps the first outer row's pattern for all rows, so a DELETE removes rows that it should keep](subquery-like-keeps-first-pattern.md) |
| 1 | fixed | [TRUNCATE of a view empties the whole table under it, also the rows that the view does not show](truncate-view-empties-table.md) |
| 1 | fixed | [In a prepared UNION every ? column gets the last parameter's value, so a batch writes the wrong rows](union-of-parameters-mixes-columns.md) |
| 1 | fixed | [A UNION of three parts gives two columns one value, if its first part has two columns of one name](union-of-three-mixes-columns.md) |
| 1 | fixed | [A UNION turns TIME and binary values into NULL when the other side has a NULL or a text there](union-turns-values-into-null.md) |
| 1 | fixed | [After JOIN ... USING, `t.*` gives the columns in another order, so INSERT ... SELECT stores values in the wrong columns](using-join-shifts-star-columns.md) |
| 1 | fixed | [Case-insensitive columns of utf8mb3 and utf8mb4 are compared as bytes](utf8mb3-beside-utf8mb4-compares-bytes.md) |
| 1 | fixed | [A VALUES table clamps its numbers to the type of the first row, so a batch updates the wrong row](values-rows-clamped.md) |
| 1 | fixed | [A WITH takes the place of a table of the same name in another database or branch](with-hides-qualified-table.md) |
| 1 | fixed | [After a WITH, an UPDATE or a DELETE of one table reads and writes the wrong columns](with-shifts-columns-of-a-write.md) |
| 2 | fixed | [Under `unicode_ci` an upsert overwrites a row that has a space where the new one has a combining accent](accent-in-key-taken-for-space.md) |
| 2 | fixed | [An aggregate of an `IF` or a `CASE` has too few places](aggregate-of-choice-loses-places.md) |
| 2 | fixed | [Two ranks whose windows differ only in the case of a text give the same numbers](alike-ranks-merged.md) |
| 2 | fixed | [`SELECT AVG(q) INTO @w` keeps four places](average-into-variable-rounded.md) |
| 2 | fixed | [AVG is rounded to four places before the rest of its expression, so a scaled average has wrong digits](average-rounded-too-early.md) |
| 2 | fixed | [A view that a dropped column has broken vanishes from `information_schema.views`](broken-view-is-unlisted.md) |
| 2 | fixed | [The bytes of a function beat a column's collation](bytes-of-a-function-beat-a-column.md) |
| 2 | fixed | [A merge loses the values that one side filled into a column which both dropped and added again](column-readded-on-both-loses-fill.md) |
| 2 | fixed | [`DATE_FORMAT`, `MONTHNAME` and `DAYNAME` ignore the connection's collation](date-text-ignores-connection-collation.md) |
| 2 | fixed | [SELECT DISTINCT ... ORDER BY the position of an expression fails, or sorts by another column](distinct-order-by-position.md) |
| 2 | fixed | [SELECT DISTINCT with ORDER BY a position sorts by another column, or fails](distinct-sorts-by-wrong-column.md) |
| 2 | fixed | [`ORDER BY (SELECT an_enum)` went by the name](enum-of-a-bare-subquery-sorts-by-name.md) |
| 2 | fixed | [After a column gets another type or collation, an index on an expression of it hides rows](expression-index-keeps-old-type.md) |
| 2 | fixed | [`MATCH` fails for a word that a table has in two spellings](fulltext-fails-on-two-spellings.md) |
| 2 | fixed | [GROUP BY a bare name groups by the first joined table that has such a column, and not by the selected one](group-by-name-takes-other-table.md) |
| 2 | fixed | [GROUP_CONCAT forgets its column's collation, so searches and sorts of it heed case](group-concat-loses-collation.md) |
| 2 | fixed | [`GROUP_CONCAT ... ORDER BY` a `TIME` sorts it as a text](group-concat-sorts-times-as-texts.md) |
| 2 | fixed | [`HAVING` takes an alias before a column that is grouped by its place](having-alias-beats-column-grouped-by-place.md) |
| 2 | fixed | [`SUM(amount) AS amount ... HAVING amount > 100` tests one row's amount, and not the sum](having-reads-column-not-alias.md) |
| 2 | fixed | [A subquery in HAVING does not get the group's key if the select list has that column only in an aggregate](having-subquery-misses-outer-column.md) |
| 2 | fixed | [A subquery's `HAVING` reads its own table's column for the outer query's](having-takes-own-column-for-outer.md) |
| 2 | fixed | [An `IN` list of quoted values on a binary or fractional column compares every row with every item](in-list-of-texts-is-quadratic.md) |
| 2 | fixed | [A join with `WHERE id IN (list)` reads both whole tables](in-list-scans-whole-join.md) |
| 2 | fixed | [An index gives other rows than a scan for a constant of another kind](index-converts-unlike-constant.md) |
| 2 | fixed | [A join after `WHERE id IN (list)` scans the whole other table for each key, so an ORM's eager load runs for minutes or hours](join-after-in-list-scans-for-each-key.md) |
| 2 | fixed | [The default of LAG and LEAD is clamped, wrapped or rounded to the column's type](lag-default-is-clamped.md) |
| 2 | fixed | [In a view or a derived table, a LATERAL table gives every row the first row's answer](lateral-in-view-keeps-first-row.md) |
| 2 | fixed | ["The last N rows, oldest first" gives the first N rows of the table](latest-rows-become-first.md) |
| 2 | fixed | [`LIKE ... ESCAPE ''` gives error 1815 and rolls back the open transaction](like-empty-escape-panics.md) |
| 2 | fixed | [A LIKE pattern that ends in a backslash is NULL for every row, so neither LIKE nor NOT LIKE finds any](like-ending-in-backslash-is-null.md) |
| 2 | fixed | [A long `IN` list on an index that ignores case takes the square of its length](long-in-list-on-collated-index.md) |
| 2 | fixed | [A query of a `UNION` is converted in steps, so 8080 beside a decimal and a text becomes `8080.00`](long-union-changes-values.md) |
| 2 | fixed | [A join that runs as loops tests a condition on `(SELECT * FROM t)` before that table is read](loop-join-misplaces-condition.md) |
| 2 | fixed | [An `ENUM` from a window function or a subquery is sorted by its number](member-from-window-sorts-by-number.md) |
| 2 | fixed | [`MIN` or `MAX` of a primary key's first column is wrong under a list or a `<>` on its second](min-of-interleaved-ranges.md) |
| 2 | fixed | [A column that no table has is read as the system variable of that name](missing-column-reads-system-variable.md) |
| 2 | fixed | [`IFNULL` of a document's text from a view or derived table ignores case](nested-json-text-loses-its-case.md) |
| 2 | fixed | [An index of Dolt 2.7.8 or later gives wrong rows](newer-dolt-orders-keys-otherwise.md) |
| 2 | fixed | [NOT EXISTS with two equalities on one column drops the rows that it should keep, beside an inner join](not-exists-narrows-the-join.md) |
| 2 | fixed | [A NULL in a `JSON` column counts as a value in a comparison of rows](null-document-in-row-is-known.md) |
| 2 | fixed | [Two joins on `<=>` with one column lose the rows in which it is NULL](null-safe-joins-lose-nulls.md) |
| 2 | fixed | [`NULLIF(AVG(x), 0)` shows nine places](nullif-shows-hidden-places.md) |
| 2 | fixed | [A sorted query with an offset and no limit gives error 1815, and rolls back the open transaction](offset-without-limit-panics.md) |
| 2 | fixed | [A number that is bound to ORDER BY ? sorts by the column at that position](order-by-parameter-is-position.md) |
| 2 | fixed | [Under the Unicode collations `'ß'` is not `'ss'`](q12-sharp-s-is-not-ss.md) |
| 2 | fixed | [A merge puts the edits of a dropped column into a new one of the same name and type](q13-merge-into-column-added-again.md) |
| 2 | fixed | [`CREATE TABLE ... LIKE` drops the checks of a table that has a virtual column](q14-like-drops-checks.md) |
| 2 | fixed | [An `AS OF` inside a view does not take the definition that the inner view had there](q15-view-within-view.md) |
| 2 | not repeated | [An index on an expression of a `TIMESTAMP` may differ from a scan outside UTC](q16-index-on-day-of-timestamp.md) |
| 2 | fixed | [`MIN` and `MAX` of a `TIMESTAMP` go by the wall clock in the hour that a zone repeats](q17-max-in-repeated-hour.md) |
| 2 | documented | [`JSON_TYPE` of a stored date or decimal differs from MySQL's](q46-stored-json-loses-types.md) |
| 2 | fixed | [A merge is refused for two keys from Dolt that differ only in trailing spaces](q48-merge-of-padded-twins.md) |
| 2 | documented | [Rare expressions have other values than in MySQL, with no error](q50-rare-values-differ.md) |
| 2 | fixed | [A simple `CASE`, `BETWEEN` and `GROUP BY` evaluate `RAND()` several times for one row](random-group-and-case-drawn-twice.md) |
| 2 | fixed | [`ORDER BY RAND() LIMIT 1` gives one of the last few rows](random-order-favours-last-rows.md) |
| 2 | fixed | [A random sample in a derived table or a `WITH` is drawn again for each row or use](random-sample-drawn-again.md) |
| 2 | fixed | [A few rare comparisons of texts go by another rule than MySQL's](rare-comparisons-of-texts-differ.md) |
| 2 | fixed | [A merge loses a write to a column that both sides added again with another default](readded-column-with-new-default-loses-write.md) |
| 2 | fixed | [A recursive WITH does not round to its column's DECIMAL type, so later rounds have other values](recursive-rows-keep-extra-digits.md) |
| 2 | fixed | [A recursive table loses rows if the statement reads it again in a subquery or a join](recursive-table-read-twice-loses-rows.md) |
| 2 | fixed | [The name of a result begins with the comma before it](result-named-with-its-comma.md) |
| 2 | fixed | [A long list of rows with an `ENUM`, a date or a year compares every row with every item](row-in-list-with-enum-hangs.md) |
| 2 | fixed | [`id IN (SELECT id ... WHERE RAND() < 0.01)` takes the square of the table's size](sample-in-subquery-hangs.md) |
| 2 | fixed | [A country that is cut at the date line counts as invalid](shape-cut-at-date-line-is-invalid.md) |
| 2 | fixed | [A join of two one-row tables is planned for ever, and holds a core until the node is restarted](small-join-never-planned.md) |
| 2 | fixed | [Through SQLAlchemy, a JSON member that is null is read as the text 'null' or the number 0](sqlalchemy-json-null.md) |
| 2 | fixed | [SELECT * over two joins with USING has the first shared column twice](star-of-two-usings-repeats-column.md) |
| 2 | fixed | [A join or a subquery on two columns with an index each, such as a user and an account, is quadratic](tenant-join-is-quadratic.md) |
| 2 | fixed | [Three tables that are joined by a tenant's number and a key multiply their rows](tenant-key-join-multiplies-rows.md) |
| 2 | fixed | [A `TIME` column is always later than `NOW()`](time-is-always-after-now.md) |
| 2 | fixed | [With one table on two branches and no aliases, sums, groups and upserts read the wrong branch](two-branches-one-table-name.md) |
| 2 | fixed | [A UNION of two like ENUM columns is sorted by the members' numbers, where MySQL sorts it as a text](union-of-enums-sorts-by-number.md) |
| 2 | fixed | [If both sides of a UNION have a WITH of the same name, the second side's join matches every row](union-of-same-named-withs-drops-join.md) |
| 2 | fixed | [ORDER BY a position does not sort a UNION whose first SELECT has a constant there](union-order-by-position.md) |
| 2 | fixed | [A search misses the keys that an upgraded Dolt has misplaced](upgraded-dolt-misplaces-keys.md) |
| 2 | fixed | [A user variable turns an ENUM or a SET into its number, and a DATE into a DATETIME(6)](user-variable-changes-value.md) |
| 2 | fixed | [A text in a user variable loses its collation](user-variable-loses-collation.md) |
| 2 | fixed | [`CREATE VIEW other.v` reads the tables of `other`, and not those of the current database](view-elsewhere-reads-other-table.md) |
| 2 | fixed | [A view's own texts take each reader's collation](view-follows-readers-collation.md) |
| 2 | fixed | [A view with `SELECT *` shows values under the wrong names after its table's columns are moved](view-star-follows-table.md) |
| 2 | fixed | [`information_schema` leaves out the views of other databases than the current one](views-of-other-databases-unlisted.md) |
| 2 | fixed | [`year_column IN (20, '00')` takes the text for a year](year-in-mixed-list.md) |
| 3 | fixed | [An aggregate over a condition on a date, such as `SUM(made >= '2024-01-01')`, is refused as "nonaggregated"](aggregate-of-date-condition-refused.md) |
| 3 | fixed | [`> ALL (SELECT AVG(...))` is refused](all-of-averages-refused.md) |
| 3 | fixed | [`ANY_VALUE` in a `WHERE` gives an internal error](any-value-in-condition-fails.md) |
| 3 | fixed | [`<=>` beside another equality on a binary key is an internal error](binary-key-with-two-equalities-panics.md) |
| 3 | fixed | [A `CASE` that gives an `ENUM` from a `UNION` fails with an internal error](case-of-member-from-union.md) |
| 3 | fixed | [A definition heeded the trailing spaces of a document's text](definition-heeds-spaces-of-a-document.md) |
| 3 | fixed | [Dropping a column of a renamed table makes merges of its successor clash](drop-in-archive-blocks-merge.md) |
| 3 | fixed | [Common statements get a bare syntax error, or a false reason](everyday-spellings-are-syntax-errors.md) |
| 3 | fixed | [`GROUP BY` of an expression heeds the case of its columns](group-by-expression-heeds-case.md) |
| 3 | fixed | [`HAVING` on a column that is a result under another name is refused in a join](having-misses-renamed-column.md) |
| 3 | fixed | [A grouped query with HAVING is refused if it is ordered by the alias of an expression over an aggregate](having-refuses-order-by-alias.md) |
| 3 | fixed | [A join on `id + FLOOR(RAND() * n)` draws for each pair of rows](join-draws-key-for-each-pair.md) |
| 3 | fixed | [A view of MySQL's sample database cannot be created](k13-sakila-view.md) |
| 3 | fixed | [`LIKE` prefixes joined by `OR` are each tested on every row](like-prefixes-joined-by-or-scan.md) |
| 3 | fixed | [A list beside an `OR` reads a whole index for each of its items](list-reads-index-for-each-item.md) |
| 3 | fixed | [A table with a descending index or a `TIME(3)` from a newer Dolt cannot be read](newer-dolt-schemas-are-unreadable.md) |
| 3 | fixed | [An `OR` of plain conditions on a composite index fails with "overlapping ranges"](or-of-index-conditions-refused.md) |
| 3 | fixed | [An `UPDATE` that respells a parent's key runs no action for a child with the new spelling](parent-taken-for-its-own-twin.md) |
| 3 | fixed | [A cherry-pick is refused for a column that only its own branch once dropped](picked-column-blocks-next-pick.md) |
| 3 | fixed | [Long generated runs still differ from MySQL](q51-generated-runs-differ.md) |
| 3 | fixed | [Edits of a column still clash after its drop and its new add were reverted](reverted-readd-still-clashes.md) |
| 3 | fixed | [`ROUND(?) + unsigned_column` is refused for a negative sum](rounded-parameter-loses-sign.md) |
| 3 | fixed | [CONCAT of a view's column and a subquery gives error 1815 if it has no alias](text-function-of-subquery-panics.md) |
| 3 | fixed | [Texts beside dates, times and bytes were compared otherwise than in MySQL](texts-beside-other-kinds-differ.md) |
| 3 | fixed | [A view written `AS(SELECT ...)` makes the database's dump unloadable](view-after-bare-as-dumps-broken.md) |
| 3 | fixed | [A view that groups by an alias with a capital, and names it in `HAVING`, cannot be read](view-having-capital-alias-unreadable.md) |
| 3 | fixed | [A view cannot be read on a connection that has chosen no database](view-needs-current-database.md) |

## 7. Writes store the wrong values

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [ALTER TABLE ... CHANGE a b, DROP PRIMARY KEY moves every row's values into the wrong columns](alter-shifts-values-between-columns.md) |
| 1 | fixed | [An `UPDATE` with `CASE` or `IF` from node's mysql2 rounds the `BIGINT`s of the rows that it should leave alone](case-parameter-rounds-other-rows.md) |
| 1 | fixed | [CONVERT(x USING charset) turns numbers, dates and ENUMs into an empty text, and encodes a text twice, so the usual repair of garbled text stores question marks](convert-using-destroys-values.md) |
| 1 | fixed | [Adding a parameter to a DECIMAL or BIGINT column goes through a DOUBLE, and stores other digits](decimal-parameter-goes-through-double.md) |
| 1 | fixed | [An ENUM that is copied to another column is stored by its number, so it becomes another member](enum-stored-by-number.md) |
| 1 | fixed | [Outside WGS 84, GDAL and dumps swap longitude and latitude](etrs89-layer-comes-back-mirrored.md) |
| 1 | fixed | [A write stores a list that GROUP_CONCAT has cut at 1,024 bytes, where MySQL refuses it](group-concat-stores-cut-list.md) |
| 1 | fixed | [A column's description gives the alias as its real table, so JDBC's updateRow() overwrites the row of another table](jdbc-updates-table-named-as-alias.md) |
| 1 | fixed | [An UPDATE with a join or a subquery silently drops changes of case and accents](joined-update-drops-case-changes.md) |
| 1 | fixed | [A joined UPDATE takes DEFAULT, and the inputs of a generated column, from the other table](joined-update-wrong-tables-columns.md) |
| 1 | fixed | [A column `JSON DEFAULT NULL`, as every dump declares it, stores the JSON value null and not NULL, so a DELETE ... IS NOT NULL removes rows that it should keep](json-default-null-is-not-null.md) |
| 1 | fixed | [A subquery's text from a document overrides a column's collation](json-text-in-subquery-overrides-collation.md) |
| 1 | fixed | [Without a primary key, an UPDATE with IN (subquery) or EXISTS changes only one of several equal rows](keyless-update-misses-copies.md) |
| 1 | fixed | [LOAD DATA ... IGNORE 1 LINES silently drops data rows after a header with a stray quote or space](load-ignore-lines-drops-rows.md) |
| 1 | fixed | [After an INSERT of rows with and without keys, the driver is told another row's key, so GORM links and overwrites the wrong rows](mixed-insert-tells-wrong-key.md) |
| 1 | fixed | [MODIFY of any column strips the backquotes from a generated column's formula, and recomputes every row by it](modify-rewrites-generated-column.md) |
| 1 | fixed | [A parallel dump holds part of a transaction](parallel-dump-is-torn.md) |
| 1 | fixed | [A dump's read lock takes another session back in time](read-lock-takes-a-session-back.md) |
| 1 | fixed | [After REPLACE, LAST_INSERT_ID() and the driver's insert id name an earlier row](replace-gives-old-insert-id.md) |
| 1 | fixed | [An UPDATE of one table under two aliases loses one of the two changes](self-join-update-loses-write.md) |
| 1 | fixed | [A unique prefix key counts bytes, so REPLACE and upserts destroy other rows whose names are not ASCII](unique-prefix-removes-other-rows.md) |
| 1 | fixed | [An upsert with `VALUES(t.c)` reads the old row, so the new value is silently dropped](upsert-qualified-values-keeps-old.md) |
| 1 | fixed | [A subquery in a later row of `INSERT ... VALUES` does not see the earlier rows](values-subquery-misses-earlier-rows.md) |
| 1 | fixed | [MODIFY of a virtual column to a plain one turns all its values into NULL](virtual-made-plain-is-null.md) |
| 1 | fixed | [`total + ?` from node's mysql2 stores a wrong sum above 2^53](whole-parameter-sent-as-double.md) |
| 1 | fixed | [Widening an AUTO_INCREMENT key gives the row with key 0 another key](widening-renumbers-row-zero.md) |
| 1 | fixed | [After REPLACE or an upsert the driver is told the key of an earlier, unrelated row](wrong-insert-id.md) |
| 2 | fixed | [`ADD CHECK` judges the stored rows otherwise than later writes are judged](added-check-tests-uncorrected.md) |
| 2 | fixed | [Adding a NOT NULL ENUM column fills it with a value that is no member](added-enum-is-empty.md) |
| 2 | fixed | [A joined UPDATE with a table alias skips the table's CHECK](aliased-update-skips-check.md) |
| 2 | fixed | [A default collation in an `ALTER TABLE` of several clauses reaches the wrong columns](alter-collation-comes-too-late.md) |
| 2 | fixed | [Several statements accept a constraint and then do not enforce it](alter-drops-constraint.md) |
| 2 | fixed | [An ALTER TABLE with two clauses gives a text column the binary collation, and its unique key then takes duplicates](alter-of-two-clauses-loses-collation.md) |
| 2 | fixed | [BINARY of a DATE has a time added, and BINARY of a TIME is NULL, so an exact comparison finds no row](binary-of-date-is-wrong.md) |
| 2 | fixed | [A literal of bits is stored in a column of texts or bytes as its decimal digits](bit-literal-stored-as-digits.md) |
| 2 | fixed | [An empty text or a dash is stored as 0 in a column of numbers, in strict mode and with no warning](blank-text-stored-as-zero.md) |
| 2 | fixed | [Bytes that are written to a `latin1` column are read as UTF-8 if they can be](bytes-into-latin1-are-guessed.md) |
| 2 | fixed | [A CHAR that is filled by a default or a generation expression keeps its trailing spaces, so searches miss it and a unique key takes a duplicate](char-default-keeps-spaces.md) |
| 2 | fixed | [COALESCE(NULL, col), as in `SET col = COALESCE(?, col)` with a NULL parameter, clamps a BIT to 2^31-1, adds a time to a DATE, and fails on TIME and binary columns](coalesce-null-first-changes-value.md) |
| 2 | fixed | [CREATE TABLE IF NOT EXISTS ... SELECT inserts its rows into a table that exists](create-if-not-exists-select-inserts.md) |
| 2 | fixed | [CREATE TABLE ... SELECT does not test its rows against its CHECK, and CHANGE ... with a bare KEY makes no key](create-select-skips-check.md) |
| 2 | fixed | [4.81 in a DOUBLE(8,2) is read back as 4.8100000000000005 (regression of the mend of number-attributes-ignored)](double-with-places-reads-other-digits.md) |
| 2 | fixed | [A dump leaves out a view's list of column names, so the restored view gives other columns under those names; and it cuts WITH CHECK OPTION to `with`](dump-loses-view-column-names.md) |
| 2 | fixed | [A dump cannot be loaded if a view was written with a comment, and later views are left as stand-ins that give NULL](dump-of-commented-view.md) |
| 2 | fixed | [A dump gives the primary key of a table with a virtual column in the order of the columns](dump-reorders-key-beside-virtual-column.md) |
| 2 | fixed | [A view gives other rows after a dump and a load](dumped-view-changes-meaning.md) |
| 2 | fixed | [A new replica gives a part of `relaychain_log` for the whole](filling-replica-gives-part-of-log.md) |
| 2 | fixed | [A `FLOAT(M,D)` as the count of `REPEAT` is cut, and 19.99 is not found through a `UNION`](float-places-count-truncated.md) |
| 2 | fixed | [19.99 in a `FLOAT(8,2)` is not `= '19.99'`, nor `IN` a subquery that has it](float-places-miss-quoted-and-subquery.md) |
| 2 | fixed | [A `FLOAT(M,D)` loses digits when it becomes a text](float-with-places-cut-to-six-digits.md) |
| 2 | fixed | [19.99 in a `FLOAT(8,2)` does not equal 19.99](float-with-places-equals-nothing.md) |
| 2 | fixed | [A generated value depends on the collation of the connection that writes or merges the row](formula-follows-connection-collation.md) |
| 2 | fixed | [A generated column may read itself, or a later generated one](formula-reads-later-formula.md) |
| 2 | fixed | [IF() over a JSON column turns NULL into the JSON value null, so SET j = IF(c, x, j) changes the rows that it should leave alone](if-turns-null-into-json-null.md) |
| 2 | fixed | [INSERT computes generated columns, defaults and checks from the values before they are fitted to their columns](insert-computes-from-unstored-values.md) |
| 2 | fixed | [INSERT IGNORE ... SELECT reads on after a subquery's error, and then drops sound rows or never ends](insert-ignore-passes-subquery-error.md) |
| 2 | fixed | [INSERT IGNORE stores -1 as 4294967295, and a decimal that is too large as 0](insert-ignore-wraps-numbers.md) |
| 2 | fixed | [INVISIBLE is accepted and ignored, so `SELECT *` gives the column and an INSERT without a list of columns fails](invisible-column-is-shown.md) |
| 2 | fixed | [A BOOLEAN or TINYINT(1) column is described with length 4, so JDBC gives an Integer and not a Boolean](jdbc-boolean-is-integer.md) |
| 2 | fixed | [A DELETE with a join reports the pairs of the join as its deleted rows](joined-delete-counts-pairs.md) |
| 2 | fixed | [A joined `UPDATE` shows the first table's new value to only one of its partners](joined-update-feeds-only-first-child.md) |
| 2 | fixed | [A joined `UPDATE` that copies a value and then clears it copies the cleared value](joined-update-moves-zero.md) |
| 2 | fixed | [A joined UPDATE writes `updated_at` in the table that it only reads, and not in the one that it changes](joined-update-stamps-other-table.md) |
| 2 | fixed | [A JSON null is stored as 0 in an INT in strict mode, and CAST of a JSON 1.5 to SIGNED cuts where MySQL rounds](json-number-to-integer-differs.md) |
| 2 | fixed | [`JSON_OBJECTAGG` takes an `ENUM`'s number for a key, and `AND` takes the JSON number 0 for true](json-objectagg-misspells-keys.md) |
| 2 | fixed | [A table is dumped with mariadb-dump, and the dump is loaded again](k8-dump-round-trip.md) |
| 2 | fixed | [Without a primary key, an UPDATE fails with a nil pointer if a row with a large value needs no change](keyless-update-panics.md) |
| 2 | fixed | [A latin1 client gets JSON as UTF-8 bytes, and writing it back stores garbled text](latin1-json-not-recoded.md) |
| 2 | fixed | [LOAD DATA stores the file's value in a stored generated column](load-stores-generated-column.md) |
| 2 | fixed | [An `ENUM` or a `SET` that is copied to a `BIT` column stores the bytes of its name](member-in-bits-stores-name.md) |
| 2 | fixed | [`DROP PRIMARY KEY, ADD id AUTO_INCREMENT PRIMARY KEY` numbers the rows in a scrambled order](new-key-numbers-rows-by-hash.md) |
| 2 | fixed | [A layer in one of 86 newer reference systems silently gets SRID 0](newer-projection-is-dropped.md) |
| 2 | fixed | [NULLIF of a TIME never equals a text, and always equals 0, so NULLIF(t, 0) wipes every time](nullif-of-time-is-wrong.md) |
| 2 | fixed | [UNSIGNED on a DECIMAL or a DOUBLE, ZEROFILL, and the places of DOUBLE(M,D) are ignored](number-attributes-ignored.md) |
| 2 | fixed | [`MODIFY` from an integer to an `ENUM` goes by the member's place](number-becomes-member-by-place.md) |
| 2 | fixed | [`CREATE TABLE ... SELECT` loses defaults, and makes a constant a `TINYINT`](ordered-copy-loses-defaults.md) |
| 2 | fixed | [A merge or an UPDATE from another time zone changes a stored DATE(ts) that nobody touched](other-zone-changes-stored-date.md) |
| 2 | fixed | [`NOW()` stands still in a stored procedure](procedure-clock-stands-still.md) |
| 2 | fixed | [Each read of a procedure's `FLOAT` variable rounds it to six digits](procedure-float-cut-to-six-digits.md) |
| 2 | fixed | [Some rare constructs in a stored procedure answer unlike MySQL](procedure-rare-answers-differ.md) |
| 2 | fixed | [A stored procedure's variables lose their values, and some of its handlers never run](procedure-variables-have-no-type.md) |
| 2 | fixed | [A recursive `WITH` widens `BIT` and `FLOAT` columns](recursion-widens-bit-and-float.md) |
| 2 | fixed | [`CHANGE` of a column that a check reads leaves the table unusable](renamed-checked-column-breaks-table.md) |
| 2 | fixed | [`DROP INDEX` also drops an index on an expression that once had the name](renamed-expression-index-is-dropped.md) |
| 2 | fixed | [A table that is renamed on one branch generates the same `AUTO_INCREMENT` values as on the others](renamed-table-repeats-keys.md) |
| 2 | fixed | [A comparison of rows that have a `TIME` is NULL](row-with-time-compares-as-null.md) |
| 2 | fixed | [`Uptime` and `Threads_connected` are 0](status-variables-are-zero.md) |
| 2 | fixed | [A generated column or a check that compares a TIME with a text gives wrong values, and a merge or an ALTER overwrites right ones](stored-comparison-of-time-is-wrong.md) |
| 2 | fixed | [`1e0` in a generated column, default or check is stored as `1`, and the rows get four digits, or zero](stored-double-literal.md) |
| 2 | fixed | [A generated column or a CHECK is stored with another meaning: 1e5 becomes an integer, and ESCAPE is dropped](stored-expression-changes-meaning.md) |
| 2 | fixed | [A `TIME` is stored in a `JSON` column as its microseconds, and -2.5 in a `BIT` as 3](time-stored-in-json-as-number.md) |
| 2 | fixed | [`UPPER('i')` is `'I'` under `utf8mb4_turkish_ci`](turkish-capital-of-i.md) |
| 2 | fixed | [A derived `UNION` of a literal and a number is compared by case](union-of-label-and-number-compares-by-case.md) |
| 2 | fixed | [`SET j = CASE ... THEN 'text' ELSE j END` rewrites the decimals of the documents that it should keep](update-respells-kept-document.md) |
| 2 | fixed | [An upsert that meets two rows through two unique keys overwrites the other row than MySQL does](upsert-picks-key-by-name.md) |
| 2 | fixed | [`INSERT ... SELECT ... ON DUPLICATE KEY UPDATE` reads an alias of the query for the column of its name](upsert-reads-alias-for-column.md) |
| 2 | fixed | [A view of `SELECT DISTINCT(city)` is dumped with a column named `city)`](view-of-distinct-in-parentheses-dumps-wrong.md) |
| 2 | fixed | [A view that reads itself stalls `information_schema`](view-of-itself-hangs-listings.md) |
| 2 | fixed | [A virtual column of a date or an ENUM reads as Unix seconds, a text with a time, or a member's number](virtual-column-is-not-converted.md) |
| 2 | fixed | [Three writes store other values than MySQL's, with no error](written-values-differ.md) |
| 2 | fixed | [FOUND_ROWS(), the matched rows of an UPDATE, and ROW_COUNT() are wrong for common statements](wrong-row-counts.md) |
| 2 | fixed | [The text '0000' is stored in a YEAR column as 2000](zero-year-stored-as-2000.md) |
| 3 | fixed | [`ADD COLUMN ... JSON NOT NULL` fails on a table that has a row](added-json-not-null-refused.md) |
| 3 | fixed | [`ALTER TABLE t ADD (y INT, z INT)` gets a syntax error](alter-add-list-refused.md) |
| 3 | fixed | [A BLOB's default is sent as raw bytes in text columns, and Django's later migrations of that table crash](binary-default-breaks-introspection.md) |
| 3 | fixed | [With sql_mode = '', an empty text for a number or an AUTO_INCREMENT key gets 1366; 9cc68fa and MySQL store 0 or the next key (regression of ccab689)](blank-text-refused-without-strict-mode.md) |
| 3 | fixed | [Error 1451 from within a cascade lacks MySQL's words, or the database's name](cascade-error-names-no-database.md) |
| 3 | fixed | [A column's own `CHECK` with `LIKE ... ESCAPE` is refused](column-check-with-escape-refused.md) |
| 3 | fixed | [A view with `*/` inside a string cannot be loaded from a dump](comment-end-in-dumped-string.md) |
| 3 | fixed | [An `ALTER TABLE` that moves a key of an `AUTO_INCREMENT` column or of a foreign key is refused](counter-and-key-in-one-alter-refused.md) |
| 3 | fixed | [A DOUBLE of a million or more is sent as 1.234567e+06, a spelling that is neither MySQL's nor listed](double-printed-with-exponent.md) |
| 3 | fixed | [An `ALTER TABLE` is refused for a fault that exists only between two of its clauses](dropping-both-key-columns-refused.md) |
| 3 | fixed | [Dropping one column of a primary key of several is refused](dropping-one-key-column-refused.md) |
| 3 | fixed | [The messages for duplicate and foreign keys are not the ones that drivers parse](duplicate-message-unparsable.md) |
| 3 | fixed | [`at < '9999-12-31 23:59:59.999999'` is refused if the column has an index](end-of-time-refused-on-index.md) |
| 3 | fixed | [Error 1553 names the index `relaychain interim 1`](error-names-interim-index.md) |
| 3 | fixed | [`FORCE INDEX (PRIMARY)` is a syntax error](hint-of-primary-refused.md) |
| 3 | fixed | [A joined UPDATE from JSON_TABLE, and CREATE TABLE AS of one, fail with a false 1048 if a value is null or missing](json-table-columns-are-not-null.md) |
| 3 | fixed | [A table's only column can be dropped, which leaves a table that no dump can restore](last-column-can-be-dropped.md) |
| 3 | fixed | [Tables with a foreign key on a text cannot be converted to another collation](linked-tables-cannot-be-converted.md) |
| 3 | fixed | [`LOAD DATA ... SET x = DEFAULT` fails](load-cannot-set-default.md) |
| 3 | fixed | [Moving a foreign key's column is refused](moving-foreign-key-column-refused.md) |
| 3 | fixed | [From mysql2, a negative amount beside an `UNSIGNED` column gets error 1690](negative-amount-on-unsigned-refused.md) |
| 3 | fixed | [A `mariadb-dump` that outlives `max_transaction_age` fails with no message](old-dump-fails-in-silence.md) |
| 3 | fixed | [`ORDER BY @@name` is refused beside a column of that name](ordered-variable-beside-its-column-refused.md) |
| 3 | fixed | [A prepared `CALL` refuses a placeholder for an `OUT` parameter](prepared-call-refuses-out-placeholder.md) |
| 3 | fixed | [A procedure's variable is refused as the offset of `LAG` or `LEAD`](procedure-lag-offset-refused.md) |
| 3 | fixed | [A procedure with `SET a = 1, b = 2` fails with an internal error](procedure-set-of-two-panics.md) |
| 3 | fixed | [A full node does not count the logins that it refuses](refused-logins-are-not-counted.md) |
| 3 | fixed | [The restated text of a spelling that the parser lacks is stored and shown](restated-spellings-leak.md) |
| 3 | fixed | [A key that restricts refuses a child that a cascade would delete first](restrict-comes-before-cascade.md) |
| 3 | fixed | [A row that refers to itself with trailing spaces is refused](row-misses-itself-by-padding.md) |
| 3 | fixed | [SELECT DEFAULT(column) gives error 1815, and rolls back the open transaction](select-default-panics.md) |
| 3 | fixed | [INSERT ... SELECT ... ON DUPLICATE KEY UPDATE fails on a table with an index on an expression](upsert-of-query-refused-beside-expression-index.md) |
| 3 | fixed | [CREATE VIEW fails with "unable to get sub statement" if anything follows it in a multi-statement query](view-in-script-is-refused.md) |
| 3 | fixed | [A view over `shop.order` cannot be shown, and stops the dump of its database](view-of-reserved-name-stops-dump.md) |
| 3 | fixed | [A shown view renames a result of its derived table, and the dump stops](view-with-unnamed-inner-result-stops-dump.md) |
| 3 | fixed | [`LOW_PRIORITY`, `DELETE IGNORE`, `INSERT ... SET ... AS n` and `0b10` give errors](write-modifiers-are-syntax-errors.md) |

## 8. Merges, history and the change feed

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [dolt_branch('-d') deletes the session's own unmerged branch, if the session names it refs/heads/edit](branch-merged-into-itself-is-deleted.md) |
| 1 | fixed | [After one write through a voter whose clock is wrong, `undo` and `AS OF` take the wrong state](fast-clock-makes-undo-go-too-far.md) |
| 1 | fixed | [The row feed pairs unrelated rows after the primary key changes, and a copy loses rows](feed-new-primary-key.md) |
| 1 | fixed | [A merge of a table that has a unique id and no primary key keeps the losing side's row](k5-merge-gdal-table.md) |
| 1 | fixed | [A merge drops one of two equal rows that were added to a table without a key](keyless-merge-drops-equal-row.md) |
| 1 | fixed | [Without a primary key, a merge pairs rows by a unique column that was edited](keyless-merge-edits-other-row.md) |
| 1 | fixed | [After both sides rename a table alike, a merge brings back every row that either side deleted](merge-after-equal-renames-revives-rows.md) |
| 1 | fixed | [A merge deletes a row that the other side edited, if the edit is in an added column](merge-delete-beats-edit-of-added-column.md) |
| 1 | fixed | [After main makes a column a generated one, a merge drops a branch's changes to it, and one of two new rows in a table without a key](merge-drops-change-to-generated.md) |
| 1 | fixed | [A merge turns a branch's values into NULL after main replaced the column by one of the same name](merge-drops-replaced-columns-values.md) |
| 1 | fixed | [A merge that computes a generated primary key anew overwrites the row that has that key, and corrupts the table's indexes](merge-overwrites-row-of-generated-key.md) |
| 1 | fixed | [A merge of two changes to one JSON object rounds every decimal in it to a double](merge-rounds-json-decimals.md) |
| 1 | fixed | [`dolt rebase` drops the rows of a commit that owns earlier writes](rebase-drops-owning-commits-edits.md) |
| 2 | fixed | [While one member of the group is away, `AS OF` a past time can change its answer](absent-voter-stops-redating.md) |
| 2 | fixed | [`AS OF` a pruned time gives another branch's rows once a deleted name is used again](as-of-forgets-pruned-delete.md) |
| 2 | fixed | [`AS OF` and `undo` include a write that reads at that time did not show](as-of-shows-unlanded-write.md) |
| 2 | fixed | [A write that waits out a fault is dated seconds before it lands: AS OF a past time changes its answer, and undo to that time keeps the write](as-of-time-changes-later.md) |
| 2 | fixed | [A write is refused for a delete that was confirmed before it began](clash-on-a-stale-view-refuses-a-write.md) |
| 2 | fixed | [SET GLOBAL character_set_results garbles ENUM and SET values in that node's row feed](feed-follows-global-charset.md) |
| 2 | fixed | [One infinite or NaN number stops the row feed for good, on every node](feed-stops-at-infinity.md) |
| 2 | fixed | [A node that is filling in its log refuses the feed, denies old commits and takes the present for the last second](filling-node-denies-the-past.md) |
| 2 | fixed | [A consumer that loses its grant for a moment is moved past changes, with no mark](j5-feed-skips-revoked.md) |
| 2 | fixed | [A copy of a bad branch outlasts the undo that it preceded](k12-undo-race.md) |
| 2 | fixed | [AS OF a time that the node has not reached gives its present rows](k3-as-of-not-yet.md) |
| 2 | fixed | [AS OF a time within a resync misses a change that was undone](k3-as-of-resync.md) |
| 2 | fixed | [The advice for a time that the log no longer has gave other rows](k3-month-later.md) |
| 2 | fixed | [A view that names its own database reads main, in a release and on a branch](k4-view-of-a-release.md) |
| 2 | fixed | [dolt_diff_t lists a change twice after a commit that owns earlier writes](k7-change-listed-twice.md) |
| 2 | fixed | [The feed misses the values of a virtual column, and accepts a filter that can never match](k9-feed-misses-rows.md) |
| 2 | fixed | [A range of `relaychain_log` that ends inside a resync leaves changes out, with no mark](log-range-hides-resync.md) |
| 2 | fixed | [A merge stores a row whose formula or check divides by zero, which `INSERT` refuses](merge-divides-by-zero.md) |
| 2 | fixed | [A merge gives a branch's new rows the number 0, the place (0, 0) or the date 0000-00-00 in a column that main requires](merge-invents-values.md) |
| 2 | fixed | [A merge shifts a `TIMESTAMP` default in a repeated hour](merge-shifts-timestamp-default.md) |
| 2 | fixed | [A new replica is ready, and tells a consumer of the feed that a current position "was pruned"](new-replica-says-pruned.md) |
| 2 | fixed | [A primary that has caught up by a snapshot tells a consumer of the feed that a current position "was pruned"](refilling-voter-says-pruned.md) |
| 2 | fixed | [After a resync, the feed and the log call a forward move `force`](resync-calls-forward-move-force.md) |
| 2 | fixed | [On a node with a slow clock, AS OF a time within a resync gives the state after it](resync-dated-by-a-slow-clock.md) |
| 2 | fixed | [A resync whose sender knows no time is dated by the receiver's clock](resync-without-a-time.md) |
| 2 | fixed | [After a resync, `relaychain_log ... DESC` drops changes with no mark, and a hash from the node's own feed is "not found"](resynced-node-hides-its-log.md) |
| 2 | fixed | [After a squash that added a column again, the next merge of that branch gives wrong rows](squashed-column-merges-against-default.md) |
| 2 | fixed | [A merge or a rename leaves a table and a view of one name, and the table can no longer be written](table-and-view-share-name.md) |
| 3 | fixed | [After main adds a column with DEFAULT CURRENT_TIMESTAMP, every row that a branch deleted clashes](added-timestamp-makes-deletes-clash.md) |
| 3 | fixed | [A fast lookup `AS OF` a recent time on a follower gives error 1815](as-of-retry-panics.md) |
| 3 | fixed | [`CREATE TABLE ... SELECT` from `dolt_diff()` is refused if a row was added or removed](diff-function-cannot-be-saved.md) |
| 3 | fixed | [If one side drops the only view and the other adds another, the merge is refused](dropping-last-view-blocks-merge.md) |
| 3 | fixed | [A distant replica can never answer `AS OF` a time on a quiet database](far-replica-never-answers-as-of.md) |
| 3 | fixed | [A dropped database cannot be undone once its name was used in another letter case](l8-undo-other-case.md) |
| 3 | fixed | [`AS OF` a recent time gives error 1297 on a replica that lags by a moment](lone-as-of-does-not-wait.md) |
| 3 | fixed | [A revert of many commits holds up the other writers of its branch](many-reverts-stall-writers.md) |
| 3 | fixed | [A new node refuses `AS OF` a time that the others answer, and now and then `AS OF NOW()`](new-node-cannot-date-its-log.md) |
| 3 | fixed | [A table that is rebuilt and swapped in has every row removed and added in its diff](rebuilt-table-diffs-as-all-new.md) |
| 3 | fixed | [`AS OF` a time of the last minute hangs 20 s and fails on a replica while the primaries are away](recent-as-of-needs-leader.md) |
| 3 | fixed | [With `serve_without_proof`, `/v1/ref` gives a deleted branch, and does not say that it has no proof](ref-answer-hides-no-proof.md) |
| 3 | fixed | [An undo deletes a branch that has just become the default](undo-deletes-default-branch.md) |
| 3 | fixed | [After an undone DROP DATABASE, a promotion gives AUTO_INCREMENT values again](undone-drop-loses-counter-ceiling.md) |

## 9. One client ends a node

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [Any reader kills any node with one statement of adjacent string literals](adjacent-strings-kill-node.md) |
| 1 | fixed | [Corrections copy syntax without a bound, so any reader ends a node](copied-syntax-kills-node.md) |
| 1 | fixed | [A lookup by key that names a large column many times ends the node](fast-lookup-of-large-value-kills-node.md) |
| 1 | fixed | [Consumers of the change feed that meet one large value end the node](feed-of-large-values-kills-node.md) |
| 1 | fixed | [A condition on a table's COUNT(*), through a derived table, a WITH or a view, ends the node](filtered-count-kills-node.md) |
| 1 | fixed | [Two IN lists on a composite key hang a core for minutes, or end the node](in-lists-kill-node.md) |
| 1 | fixed | [Views within every limit overflow the stack, so a bot with one branch ends the primary](nested-views-overflow-stack.md) |
| 1 | fixed | [A reader's SELECT of 6 kB with padded casts ends the node](padded-casts-kill-node.md) |
| 1 | fixed | [One call on a large pattern ends a node that has twice its memory_limit](q7-one-call-kills-node.md) |
| 1 | fixed | [A dozen half-sent statements end a node that has twice its memory_limit](q8-idle-connections-kill-node.md) |
| 1 | fixed | [A client with no account ends any node through the Dolt remote's port](stranger-kills-node-over-grpc.md) |
| 1 | fixed | [One `INSERT` into a table with a unique key of three text prefixes takes all the node's memory](unique-prefixes-kill-node.md) |
| 1 | fixed | [A view that contains itself kills every node that lists the views](view-cycle-kills-node.md) |
| 2 | fixed | [The row feed takes a node far past its `memory_limit` when rows have large values](feed-ignores-memory-limit.md) |
| 2 | fixed | [Each nested NULLIF doubles the work for one row, and neither KILL nor max_execution_time ends it](nested-nullif-cannot-be-killed.md) |
| 2 | fixed | [Each level of a scalar subquery over a derived table or view doubles the planning](nested-subqueries-never-planned.md) |
| 2 | fixed | [A pushed procedure with an empty loop outlasts KILL and SIGTERM](q25-empty-loop-outlasts-sigterm.md) |
| 2 | fixed | [A statement in planning outlasts KILL, and also keeps SIGTERM from stopping the node](q6-planning-outlasts-sigterm.md) |
| 2 | fixed | [A sort by an expression ignores max_execution_time, KILL and SIGTERM](sort-ignores-kill.md) |
| 3 | fixed | [One user's pool locks the admin out of a node](full-node-locks-admin-out.md) |
| 3 | fixed | [A lookup that waits for its position cannot be killed](kill-misses-waiting-lookup.md) |
| 3 | fixed | [A scan of a whole table is listed as "Sleep", and KILL QUERY says OK and does nothing](long-lookup-cannot-be-killed.md) |
| 3 | fixed | [One statement that takes the memory fails the others that sort, group or join](memory-guard-stops-bystanders.md) |

## 10. Alive, but not doing its job

| Grade | State | Bug |
|--:|---|---|
| 2 | fixed | [A link to the leader that fails for a second leaves a sound voter's writes in doubt](broken-link-leaves-write-in-doubt.md) |
| 2 | fixed | [With one voter dead, an orderly restart of the leader under writes stops the group](farewell-names-unsaved-entries.md) |
| 2 | fixed | [A replica stays incomplete for as long as its relay's disk hangs, beside a whole relay](fill-waits-on-hung-relay.md) |
| 2 | fixed | [A relay whose disk hangs fails every cold read of its replicas, beside a sound relay](hung-relay-disk-fails-cold-reads.md) |
| 2 | fixed | [A leader whose links grow slowly late stops all sound voters and replicas](l1-slow-leader.md) |
| 2 | fixed | [A voter that is cut from the leader alone refuses all reads](l2-voter-cut-from-leader.md) |
| 2 | fixed | [Undoing the delete of 10,000 branches stops all writes for over a minute](l3-undo-many.md) |
| 2 | fixed | [Replicas stay incomplete under a wiped relay, beside whole ones](l5-relay-that-refills.md) |
| 2 | fixed | [A replica that joins while its relay is down never serves](l6-join-without-relays.md) |
| 2 | fixed | [One late link to the leader makes a voter's followers refuse all reads](late-link-starves-followers.md) |
| 2 | fixed | [With a late link to the leader, autocommit statements at a voter clash with 1213](late-link-starves-writer.md) |
| 2 | fixed | [Behind a relay whose link has become late, a joined replica stops taking the log](late-relay-freezes-joined-replica.md) |
| 2 | fixed | [Behind a proxy, a link that becomes later carries 8 KiB a round trip from then on](later-link-crawls.md) |
| 2 | fixed | [A commit of 1 MB waits behind eight imports that crawl](m2-eight-imports.md) |
| 2 | fixed | [A new replica asks a relay with a hung disk for its snapshot again and again](new-replica-waits-on-hung-relay.md) |
| 2 | fixed | [A replica refuses all reads while its relay fills in the log, beside a relay that it could borrow](no-borrow-while-relay-backfills.md) |
| 2 | fixed | [After a cut from the leader, the writes of a busy branch hang at that voter](own-turn-starves-voter.md) |
| 2 | not repeated | [13 reads in the long storm took over 15 s](q19-slow-checks-of-releases.md) |
| 2 | fixed | [A voter's log waits behind a pull from a paused voter](q27-pull-from-paused-origin.md) |
| 2 | fixed | [A relay that restarts behind a link that is 6 s late never connects](q29-late-link-never-connects.md) |
| 2 | fixed | [A voter refuses everything while a big commit crosses its narrow link to the leader](straggler-waits-on-narrow-link.md) |
| 2 | fixed | [One voter's stuck disk stops all writes to a branch, on every voter](stuck-disk-keeps-turn.md) |
| 3 | fixed | [`AS OF` a recent time fails on a replica whose relay was just paused](as-of-waits-on-paused-relay.md) |
| 3 | fixed | [A big commit is refused after two voters have had a mishap each](big-commit-refused-after-two-mishaps.md) |
| 3 | fixed | [When large packets are dropped at the leader, a write stalls for 12.6 s](black-hole-at-leader-stalls-writes.md) |
| 3 | fixed | [On a full link, the copies that enter a region grow with its replicas](full-link-multiplies-the-copies.md) |
| 3 | fixed | [A hand-over of the lead is lost when the leader probes its heir afresh](hand-over-lost-to-a-probe.md) |
| 3 | fixed | [The status names no relay whose reads hang](hung-reads-have-no-finding.md) |
| 3 | fixed | [A leader whose links are 400 ms late slows every write for good](l1-late-leader.md) |
| 3 | fixed | [A `latest` read on a replica gives up after 5 s of asking the leader](latest-read-gives-up-early.md) |
| 3 | fixed | [Two relays wait for each other's request for one chunk](m1-relays-wait-for-each-other.md) |
| 3 | fixed | [Commits are refused past 1,024 shipments, where the manual promises loads by hash](m3-past-the-limit-of-shipments.md) |
| 3 | fixed | [Behind a round-robin balancer a replica is never whole](m7-round-robin-balancer.md) |
| 3 | fixed | [Connections to a removed upstream stay for ever](m8-connections-stay.md) |
| 3 | fixed | [Couriers that hang in turn make their siblings stale](paused-couriers-make-siblings-stale.md) |
| 3 | fixed | [With one voter of three down, a restart of another stops the group](q20-restart-while-one-down.md) |
| 3 | not repeated | [Small writes got "bad connection" during a commit of 520 MB](q35-bad-connection-during-import.md) |
| 3 | fixed | [One entry of 400,000 refs unseats a healthy leader](q36-large-entry-unseats-leader.md) |
| 3 | fixed | [Replicas go back to a relay that is far behind them](replicas-go-back-to-a-relay-far-behind.md) |
| 3 | fixed | [Scans on a replica delay every change](scans-delay-changes.md) |
| 3 | fixed | [Signed reports double a relay's uplink, and on a narrow one its followers go stale](signed-reports-choke-uplink.md) |
| 3 | fixed | [On a stale replica, a cold read by hash waits 20 s for a source, and not 10](stale-cold-read-waits-twice.md) |
| 3 | fixed | [A voter that reaches only the leader of five cannot make a big commit](star-fails-big-commits.md) |
| 3 | fixed | [A replica with a fresh proof refuses a read while it joins again](superseded-node-refuses-a-read.md) |
| 3 | not repeated | [At 100 mixed changes a second the lag was reported as 16 to 18 s](t4-lag-under-mixed-changes.md) |
| 3 | fixed | [A cut-off replica that does not keep main refuses a connection to the plain database](use-needs-main.md) |
| 3 | fixed | [A relay that is short of CPU sends a replica 50 kB in each of its turns](starved-sender-loses-credit.md) |

## 11. Operating, and the tests themselves

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [A log collector that ends takes the nodes with it](closed-log-kills-leader.md) |
| 1 | fixed | [A log collector that stalls hangs the cluster](stalled-log-stops-primaries.md) |
| 2 | fixed | [One overwritten object spoils every later backup](backup-shares-a-damaged-object.md) |
| 2 | fixed | [A proxy's monitor takes a stale replica for a sound one](k11-stale-behind-proxy.md) |
| 2 | fixed | [`undo --by` is silent about a bad branch that was merged](undo-by-misses-merges.md) |
| 2 | fixed | [`up` never finishes resuming a cluster in which a node was forgotten](up-hangs-on-forgotten-node.md) |
| 2 | fixed | [`wait` at a deposed leader exits 0 for an old position](wait-asks-deposed-leader.md) |
| 2 | fixed | [After a new term, `wait` passes while a cut-off joined replica still serves a deleted branch](wait-forgets-patient-replica.md) |
| 3 | fixed | [A test of collection puts the chunk back that it then looks for](collection-test-refills-the-cache.md) |
| 3 | fixed | [A no-break space in a setting is reported as U+00C2](config-error-names-wrong-character.md) |
| 3 | fixed | [Small faults of the dashboard](dashboard-small-faults.md) |
| 3 | fixed | [After root's `promote` or `verify` is killed and run again, the node cannot start](hung-up-root-command-locks-node-out.md) |
| 3 | fixed | [After an election, `join` ignores the token's `--upstream` if that relay is down](join-passes-over-named-upstream.md) |
| 3 | fixed | [Polls count as cache hits](k15-polls-count-as-hits.md) |
| 3 | fixed | [The dashboard blames a relay for a dead replica](n10-relay-blamed-for-dead-replica.md) |
| 3 | fixed | [The dashboard names healthy nodes, and loses a dead one](n11-dashboard-names-healthy-nodes.md) |
| 3 | fixed | [The dashboard cuts rows off with no sign](n12-dashboard-cuts-rows.md) |
| 3 | fixed | [GDAL cannot log in with a password](n2-gdal-cannot-log-in.md) |
| 3 | fixed | [A driver with no pluggable authentication gets a packet that crashes it](n3-driver-without-plugins.md) |
| 3 | fixed | [A joined replica cannot come back at another address](n4-joined-new-address.md) |
| 3 | fixed | [An expired client-facing certificate is served with no finding](n5-expired-certificate.md) |
| 3 | fixed | [No alert fires when the leader and all joined replicas are lost](n6-lost-with-the-leader.md) |
| 3 | fixed | [Older tokens name only dead primaries](n7-token-names-dead-primaries.md) |
| 3 | fixed | [The manual's tile example fails](n8-tile-example.md) |
| 3 | fixed | [The end of a chain of 34 relays stays `joining` with no cause](n9-chain-too-deep.md) |
| 3 | fixed | [After all primaries restart, a lost region alerts under no name](q44-lost-region-has-no-name.md) |
| 3 | not repeated | [The manual's claim that a sync holds up no query was unmeasured](q45-sync-holds-up-queries.md) |
| 3 | not repeated | [Full voters once refused writes for 6 s with no finding](q52-refused-writes-without-a-finding.md) |
| 3 | no fault | [Two storms passed only after a repeat or a correction of times](q53-storms-passed-after-a-repeat.md) |
| 3 | no fault | [Three tests depend on timing or on the seed](q54-tests-depend-on-timing.md) |
| 3 | fixed | [One flipped byte excuses every later failed read on that node](q55-damage-excuses-every-read.md) |
| 3 | fixed | [The checker never judges refused writes, and meets no undo, join or change of voters](q56-checker-has-blind-spots.md) |
| 3 | fixed | [The engine's suite runs under another `sql_mode`, and the simulator's seeds do not replay](q57-weakened-checks.md) |
| 3 | fixed | [A simulation in a fixed order does not always replay](replay-depends-on-addresses.md) |
| 3 | fixed | [Relays that list only each other are not reported as a `cycle`](ring-is-not-reported.md) |
| 3 | fixed | [Rival `voter lead` commands pass the lead to and fro](rival-handovers.md) |
| 3 | fixed | [With `discover = false`, replicas still dial other replicas](siblings-ignore-discover.md) |
| 3 | fixed | [The primary group's tests miss their deadlines when all packages are tested at once](starved-tests-miss-deadlines.md) |
| 3 | fixed | [A rolling restart loses connections](stop-gives-balancer-no-notice.md) |
| 3 | fixed | [Tests fail now and then because another test has taken a stopped replica's ports](stopped-replicas-lose-their-ports.md) |
| 3 | fixed | [The tests of power loss fail now and then on a shared machine](t1-power-loss-tests-fail-beside-other-mounts.md) |
| 3 | not repeated | [The unreleased work's storms had 817 violations of "available"](t2-storm-on-an-overloaded-machine.md) |
| 3 | not repeated | [The unreleased mend of an interrupted first copy failed in CI](t3-first-copy-starts-again.md) |
| 3 | fixed | [The project's tests starve each other, and a different one fails now and then](tests-starve-each-other.md) |
| 3 | fixed | [`up` waits for ever for a primary that was removed](up-never-resumes-after-voter-remove.md) |

## Found at 49fb151c or later

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [A slow lone primary that first meets other voters still gives the wrong past](added-voters-leave-slow-past-trusted.md) |
| 1 | fixed | [A subquery's alias took the references to an outer one in another case](alias-case-captures-outer-table.md) |
| 1 | fixed | [A merge loses an edit after both sides ran one migration to a type that rounds](alike-narrowing-loses-edit.md) |
| 1 | fixed | [After both sides rename and rebuild a table alike, a merge brings back deleted rows](alike-rename-and-rebuild-revives-rows.md) |
| 1 | fixed | [After the same change of a key's type on both sides, a merge brings back deleted rows](alike-retyped-key-revives-deletes.md) |
| 1 | fixed | [After a revert's message is amended, a merge writes into the wrong column](amended-revert-forgets-added-column.md) |
| 1 | fixed | [A backlog of scattered updates fills a voter's disk for good](backlog-fills-voter-for-good.md) |
| 1 | fixed | [`POST /v1/promote` promotes a voter that lacks confirmed writes](bare-order-promotes-unasked.md) |
| 1 | fixed | [A variable of a binary load is a text, where MySQL's is bytes](binary-load-convert-loses-bytes.md) |
| 1 | fixed | [A binary load garbles a literal that its `SET` chooses](binary-load-garbles-set-literal.md) |
| 1 | fixed | [A load with `CHARACTER SET binary` reads the bytes for a `latin1` column as UTF-8](binary-load-recodes-latin1.md) |
| 1 | fixed | [Bytes that are written to a utf16 or utf32 column are read as UTF-8](bytes-into-utf16-are-recoded.md) |
| 1 | fixed | [A BLOB parameter is a text or a number, by the bytes that it has](bytes-parameter-changes-type.md) |
| 1 | fixed | [Digits that are sent as a BLOB are read by POINT as a hexadecimal number](bytes-parameter-read-as-hex-number.md) |
| 1 | fixed | [LEAST(stock + ?, ?) compares numbers that are sent as texts by their letters](capped-amount-compares-as-text.md) |
| 1 | fixed | [A cascade misses a child that was added meanwhile, if the key of its parent is used again](cascade-misses-racing-child.md) |
| 1 | fixed | [After an amend, every pass filled the disk and failed](collection-inflates-deltas.md) |
| 1 | fixed | [A column called `@id` is read in the place of the variable @id](column-captures-user-variable.md) |
| 1 | fixed | [A merged new row has one column's value in another, after columns were replaced by copies](column-copied-twice-crosses-values.md) |
| 1 | fixed | [A primary that is put back from a copy serves without the follower that has more](copied-primary-stops-waiting.md) |
| 1 | fixed | [A copy took twelve times the room of its source, so an emptied voter never fitted again](copy-outgrows-its-source.md) |
| 1 | fixed | [An archive lost an import for good after its link was down for 20 s](cut-link-releases-archives-hold.md) |
| 1 | fixed | [A leader with damaged refs and a voter with an empty disk wait for each other](damaged-leader-blocks-rebuild.md) |
| 1 | fixed | [An only primary exits at every start, though its relay has the damaged chunk](damaged-source-ends-only-primary.md) |
| 1 | fixed | [With one primary lost and another's refs damaged, `voter replace` never ends and writes stop](damaged-voter-blocks-replace.md) |
| 1 | fixed | [A DECIMAL parameter that is spelt with an exponent goes through a DOUBLE](decimal-with-exponent-loses-digits.md) |
| 1 | fixed | [A new voter needs ten times the room for the log of a deleted branch, and never gets ready](deleted-branch-outgrows-new-voter.md) |
| 1 | fixed | [The quotient of a decimal parameter is rounded by how that was spelt](divided-parameter-loses-places.md) |
| 1 | fixed | [After an ALTER in Dolt, an index gave the primary key's values swapped](dolt-alter-swaps-index-keys.md) |
| 1 | open | [An old edit merges into a column that one commit of Dolt's dropped and added again](dolt-drop-add-merges-silently.md) |
| 1 | fixed | [Dolt's edit in a keyless table, or a wider type, counts as emptying other columns](dolt-edit-doubts-untouched-column.md) |
| 1 | fixed | [A commit that Dolt's `@@dolt_transaction_commit` made is not doubted](dolts-transaction-commit-is-trusted.md) |
| 1 | fixed | [The backup of a drill outranks all later ones of the living cluster](drill-outranks-living-backups.md) |
| 1 | fixed | [A relay of a backup on trial stops the living cluster](drill-relay-stops-living-cluster.md) |
| 1 | fixed | [A foreign key that has been dropped still deletes children](dropped-foreign-key-still-cascades.md) |
| 1 | fixed | [A loaded dump has other checks and views, or stops at a zero byte](dump-changes-carriage-returns.md) |
| 1 | fixed | [A loaded dump has lost the CR of a formula or a default](dump-drops-carriage-return.md) |
| 1 | fixed | [`mysqldump --all-databases` writes no database, and ends with success](dump-of-all-databases-is-empty.md) |
| 1 | fixed | [A dump stops at the '' that INSERT IGNORE has stored in an ENUM](dump-of-empty-enum-does-not-load.md) |
| 1 | fixed | [A dump stops at the first VECTOR](dump-of-vector-does-not-load.md) |
| 1 | fixed | [A merge loses a delete if both sides dropped the column that told two rows apart](equal-keyless-tables-lose-a-delete.md) |
| 1 | fixed | [Equal renames lost deletes and edits if a name was used twice](equal-renames-lose-deletes-again.md) |
| 1 | fixed | [A `BEGIN` that fails leaves a transaction open, which swallows later writes](failed-begin-swallows-later-writes.md) |
| 1 | fixed | [Consumers that catch up with the feed kill the node](feed-consumers-kill-node.md) |
| 1 | fixed | [A write just after a lone primary's start escapes the doubt of its fast clock, and `undo` goes too far](first-write-escapes-clock-doubt.md) |
| 1 | fixed | [One flipped bit in the milestone halts a sound voter](flipped-milestone-halts-voter.md) |
| 1 | fixed | [A new row's value lands in another column if one old commit reused a column's name and rebuilt the table](folded-rebuild-crosses-columns.md) |
| 1 | fixed | [After `token --force`, the node that missed the token is promoted without a question](forced-token-hides-joined-replicas.md) |
| 1 | fixed | [A pattern does not forget a listed replica that was readmitted while it was down](forget-pattern-misses-readmitted.md) |
| 1 | fixed | [A relay that a branch had outgrown stayed full and stale after its delete](full-relay-never-recovers.md) |
| 1 | fixed | [One amend made a full replica drop all of main, and its promotion then deleted main](full-replica-drops-amended-branch.md) |
| 1 | fixed | [A grant on a database opens its dropped namesake](grant-opens-dropped-database.md) |
| 1 | fixed | [A holder that opens a snapshot itself is not told that the leader missed its lock](holders-snapshot-hides-missed-lock.md) |
| 1 | fixed | [A promoted primary never asks a lagging relay again for its history](lagging-relay-is-never-asked-again.md) |
| 1 | fixed | [A replica's promotion resyncs a lagging relay that missed a short-lived branch](lagging-relay-loses-history-in-promotion.md) |
| 1 | fixed | [A delete beat an edit whose value later became the default](later-default-lets-delete-beat-edit.md) |
| 1 | fixed | [A latin1 client's introduced text was recoded twice](latin1-client-recodes-introduced-text.md) |
| 1 | fixed | [LOAD DATA of a latin1 file changed bytes](latin1-load-changes-bytes.md) |
| 1 | fixed | [LOAD DATA cut a last byte 13 off a line's last value](load-cuts-last-byte-13.md) |
| 1 | fixed | [A load skips rows as duplicates although they are deleted before it lands](load-skips-rows-deleted-meanwhile.md) |
| 1 | open | [A cluster's only node, whose clock is wrong from its start, makes `undo` and `AS OF` take the wrong state](lone-clock-misleads-undo.md) |
| 1 | fixed | [One flipped bit in an archive's manifest loses its whole past](manifest-rot-loses-archives-past.md) |
| 1 | fixed | [A merge silently brings back a dropped foreign key, whose cascade then deletes rows](merge-revives-dropped-foreign-key.md) |
| 1 | fixed | [A query that reads rows and takes a named lock lets its transaction move on, and an update is lost](named-lock-moves-snapshot.md) |
| 1 | fixed | [A monitor sees and ends the connections of an admin of its name](namesake-reads-and-kills-admin.md) |
| 1 | fixed | [An amount that is sent as a text loses digits in ? * ?, ROUND, ABS and CASE](nested-amount-goes-through-double.md) |
| 1 | fixed | [An open transaction escapes a new foreign key](new-foreign-key-is-skipped.md) |
| 1 | fixed | [The promotion of a new replica makes a relay erase the only copy of the history](new-replicas-promotion-erases-history.md) |
| 1 | fixed | [A merged new row loses its value if a column of only NULLs was replaced by a copy, and renamed](null-column-copied-then-renamed-loses-value.md) |
| 1 | fixed | [`dolt rebase` and a forced push lose the rows of a named commit that db34dfc made](old-owning-commits-lose-rows.md) |
| 1 | fixed | [After 49fb151c's revert of a rebuild and a swap of names, a new row's values change columns](old-revert-of-rebuild-and-swap-crosses-columns.md) |
| 1 | fixed | [A reload that 49fb151c reverted makes a once-renamed column count as a new one](old-revert-of-reload-loses-renamed-column.md) |
| 1 | fixed | [A new row loses a value if 49fb151c squashed a rebuild of its table beside a column's rename](old-squash-of-rebuild-loses-renamed-column.md) |
| 1 | fixed | [Open transactions with long texts kill a primary](open-transactions-kill-primary.md) |
| 1 | fixed | [Two seeds overlap, and `restore` gives the older](overlapping-seeds-take-restore-back.md) |
| 1 | fixed | [A dump stops at the greatest FLOAT, a zero byte in a default, or a backquote in a check](own-dump-does-not-load.md) |
| 1 | open | [A parallel dump is torn if its workers look like any other reader](parallel-dump-still-torn.md) |
| 1 | fixed | [A stopped replica's partial copy takes the place of a path's backup](partial-seed-becomes-latest.md) |
| 1 | fixed | [A backup of a moment before the upgrade readmits forgotten names](past-seed-readmits-forgotten.md) |
| 1 | fixed | [A voter that awaits an import runs out of memory](patches-exhaust-voters-memory.md) |
| 1 | fixed | [A pick or a revert misses a column that one commit of Dolt's dropped and added again](pick-misses-dolts-emptied-column.md) |
| 1 | fixed | [A row that is picked back across one commit of Dolt's loses the value of a renamed column](pick-over-dolts-rebuild-loses-value.md) |
| 1 | fixed | [A cherry-pick wrote a value into another column](pick-writes-into-other-column.md) |
| 1 | fixed | [A picked rename of a scratch table discarded that table](picked-swap-loses-column.md) |
| 1 | fixed | [After a power loss a voter takes its next start for its first, and waits for no follower](power-loss-makes-a-first-start.md) |
| 1 | fixed | [Promoting a replica that had been full deleted main, although it had the data](promote-ignores-footholds.md) |
| 1 | fixed | [After the promotion of an archive, every relay copies its past](promoted-archive-fills-relays.md) |
| 1 | fixed | [A promoted replica fills its disk with the relays' history, and refuses every write](promoted-replica-fills-its-disk.md) |
| 1 | fixed | [After the promotion of a replica, the relays drop all their history](promoted-replica-prunes-relays.md) |
| 1 | fixed | [A follower that stopped before the first token is promoted without a question about joined replicas](promotion-before-first-token.md) |
| 1 | fixed | [After a node with a fast clock is promoted, `undo` and `AS OF` go back to before the promotion](promotion-escapes-clock-doubt.md) |
| 1 | fixed | [A token outlives its maker's password, if that changes before a follower is promoted](promotion-keeps-token-of-old-password.md) |
| 1 | fixed | [With Dolt's push on write, a delete during an outage never arrives](push-on-write-loses-delete.md) |
| 1 | fixed | [Dolt's push on write removes a row that the cluster has confirmed](push-on-write-overwrites-confirmed.md) |
| 1 | fixed | [A pushed commit could hide a dropped column from later merges](pushed-landmark-hides-drop.md) |
| 1 | fixed | [A push brings rows that break a CHECK](pushed-rows-skip-checks.md) |
| 1 | fixed | [A quoted user variable is another variable after INTO and USING](quoted-variable-is-null.md) |
| 1 | fixed | [After a revert of a range, a merge drops the values of a column that is there](range-revert-loses-renamed-column.md) |
| 1 | fixed | [A revert is taken to bring back the wrong one of two columns of one name](range-revert-revives-wrong-column.md) |
| 1 | open | [Shapes that db34dfc or an earlier release loaded as MySQL's raw bytes stay mirrored](raw-shapes-stay-mirrored.md) |
| 1 | fixed | [With several voters left, `voter add` of a removed primary's name revives a token that was refused as ended](readded-voter-revives-ended-token.md) |
| 1 | open | [Followers that lag vouch for a primary whose disk was rolled back](reboot-witnesses-lag.md) |
| 1 | fixed | [A new relay counts as whole before it has the history](relay-is-whole-without-its-history.md) |
| 1 | fixed | [Whoever has a relay's key can give its followers a false history](relay-key-forges-history.md) |
| 1 | fixed | [After a dump was reloaded, a merge put values into the wrong columns](reload-makes-merge-swap-columns.md) |
| 1 | fixed | [After a reload, a merged foreign key held another column](reload-moves-merged-foreign-key.md) |
| 1 | fixed | [A removed admin takes all data from a node that is cut off](removed-admin-exports-stale-node.md) |
| 1 | fixed | [A merge lost the values of a column that was renamed and then reloaded](rename-then-reload-loses-merged-values.md) |
| 1 | fixed | [A merge lost the values of a column that was rebuilt and then renamed](renamed-copy-loses-merged-values.md) |
| 1 | fixed | [A new row loses its value if a column was renamed, and later replaced by a copy](renamed-then-copied-column-loses-value.md) |
| 1 | fixed | [A foreign key that a merge renumbered comes back after its drop](renumbered-key-outlives-its-drop.md) |
| 1 | fixed | [A voter that repairs a chunk while its links stall hangs for good](repair-deadlocks-voter.md) |
| 1 | fixed | [Replacing a lost voter stops the group if another has a wrong byte in its old log](replace-empties-second-voter.md) |
| 1 | fixed | [A statement that is run again stores its row under an older key than the row that it read](rerun-takes-older-key.md) |
| 1 | fixed, and never released | [A voter that restarts in its backlog never catches up](restart-in-backlog-strands-voter.md) |
| 1 | fixed | [A mirror follows a restore that its source collects at once](restore-then-gc-followed.md) |
| 1 | fixed | [The doubt that a lone primary resumes outvotes a running follower](resumed-doubt-outvotes-live-follower.md) |
| 1 | fixed | [A voter that was replaced counts towards the half that lets a promotion skip joined replicas](retired-voter-vouches-for-promotion.md) |
| 1 | fixed | [A revert of 49fb151c's revert of a reload makes a merge drop a renamed column's value](revert-of-old-revert-of-reload-loses-column.md) |
| 1 | fixed | [After a revert of renames and a DROP TABLE, a merge moves values to another column](reverted-drop-swaps-columns.md) |
| 1 | fixed | [After the revert of a rebuild and a `DROP COLUMN`, a merge drops a new row's value](reverted-rebuild-and-drop-loses-column.md) |
| 1 | open | [Voters that are all rolled back without a trace use positions again](rolled-back-voters-reuse-position.md) |
| 1 | fixed | [Run as root, `promote` takes a service account's restored volume for a survivor](root-promotion-keeps-revoked-token.md) |
| 1 | fixed | [Damage to an archive's refs, log or index makes its past unreadable](rot-in-refs-or-log-loses-archives-past.md) |
| 1 | fixed | [A second change of leader hides that the first one missed a read lock](second-election-hides-missed-lock.md) |
| 1 | fixed | [A second read lock of a program lets its dump across nodes be torn](second-lock-hides-lock-elsewhere.md) |
| 1 | fixed | [A second resync dropped the past that an archive had filled in after the first](second-resync-drops-archived-past.md) |
| 1 | fixed | [`seed` passes a rotten pack off as a backup](seed-uploads-damage-as-good.md) |
| 1 | fixed | [A relay that has served from a seed is promoted as if it were a backup](seeded-relay-passes-for-backup.md) |
| 1 | fixed | [`SERIALIZABLE` readers kill a replica](serializable-readers-kill-replica.md) |
| 1 | fixed | [A shape was said to be stored in a `VARCHAR` that is too short](shape-in-varchar-unmeasured.md) |
| 1 | fixed | [A roll call that arrives late forgives a worker that read past the lock](slow-link-forgives-torn-dump.md) |
| 1 | fixed | [One client that pauses disarms `memory_limit`](slow-reader-disarms-memory-limit.md) |
| 1 | fixed | [`promote` fills a sound replica's disk with deleted commits](sound-replicas-promotion-fetches-deleted.md) |
| 1 | fixed | [A squash, a picked range or an amend forgets that Dolt emptied a column](squash-forgets-dolts-emptied-column.md) |
| 1 | fixed | [A stored `CASE kind WHEN 'strasse'` does not match 'straße'](stored-case-misses-equal-text.md) |
| 1 | fixed | [A large id that is sent as a text matches its neighbours in a computed BIGINT](text-id-deletes-its-neighbours.md) |
| 1 | fixed | [After the promotion of a replica with little room, an archive lost deleted branches that a relay had](tight-promotion-ends-archives-hold.md) |
| 1 | fixed | [After the promotion of a new replica with little room, an archive is resynced within its hold](tight-quick-promotion-resyncs-archive.md) |
| 1 | fixed | [A TIME parameter is stored in a DATETIME as a date](time-parameter-is-stored-as-date.md) |
| 1 | fixed | [A token outlives its maker's password, if that changes in a restart](token-outlives-new-password.md) |
| 1 | fixed | [A full replica pruned no log, so branch churn took its last block](tombstones-fill-replica-for-good.md) |
| 1 | fixed | [A full replica had neither version of a forced branch, and its promotion deleted the branch](trade-loses-both-versions.md) |
| 1 | fixed | [`forget --undo '*'` brings revoked tokens back](undo-of-pattern-revives-token.md) |
| 1 | fixed, and never released | [A unique index on a `CAST` to text takes equal texts](unique-cast-takes-twins.md) |
| 1 | fixed | [A unique index on `IFNULL(code, '')` ignores case, so `REPLACE` deletes another row](unique-ifnull-ignores-case.md) |
| 1 | fixed | [A unique index on a whole TEXT, an expression or a prefix takes equal values](unique-text-takes-twins.md) |
| 1 | open | [After a revert by Dolt or an earlier release, an edit can merge into another column of its name](unmarked-revert-tells-too-little.md) |
| 1 | fixed | [The ALTERs and reverts of 49fb151c count as Dolt's hidden drops](upgrade-doubts-own-alters.md) |
| 1 | fixed, and never released | [A backup that `verify` calls whole keeps a rotten chunk, and a write after the restore is lost to it](verified-backup-loses-later-write.md) |
| 1 | fixed | [`verify` removes the past from an archive's backup](verify-collects-archives-backup.md) |
| 1 | fixed, and never released | [`verify --data` removes the past from an archive's backup whose pack was cut short](verify-still-collects-archives-backup.md) |
| 1 | fixed | [`voter add` ends the wait of a primary that was put back from a copy, and positions are used twice](voter-add-ends-copys-wait.md) |
| 1 | fixed | [`voter add` of the lost primary's name revives a token that ended with its maker's password](voter-add-revives-ended-token.md) |
| 1 | fixed | [After a plain `UPDATE` in Dolt, a merge with a winner leaves out the other side's new rows](winner-drops-new-rows-after-dolt-update.md) |
| 1 | fixed | [A worker on another node that takes a read lock of its own escapes the roll call](workers-own-lock-hides-torn-dump.md) |
| 2 | open | [After a promotion an archive waits for a relay that is as far behind](archive-waits-for-its-own-follower.md) |
| 2 | fixed | [After a restore, `AS OF` and `seed --at` a time in the lost stretch give the older state](as-of-answers-for-lost-time.md) |
| 2 | fixed | [BIT_OR, BIT_AND and BIT_XOR misread dates, times and texts](bit-aggregates-misread-values.md) |
| 2 | fixed | [High keys that were rolled back on a bot's branch use up the counter of `main` for good](bot-uses-up-mains-counter.md) |
| 2 | fixed | [A transaction that waited for a lock named with `active_branch()` misses the last holder's work](branch-named-lock-reads-old.md) |
| 2 | fixed | [LIKE and BETWEEN misread bytes, and a binary load stores the wrong answers](cast-to-binary-like-ignores-case.md) |
| 2 | fixed | [`dolt_checkout` uses up the level that `SET TRANSACTION` asked for](checkout-drops-isolation-level.md) |
| 2 | fixed | [Two literals whose collations tie are compared, where MySQL refuses](collations-still-differ.md) |
| 2 | fixed | [A pass waits without end for a wholly full disk](collection-waits-for-full-disk.md) |
| 2 | fixed | [A replica that fills in from a courier needs ten times the room, and never gets whole](courier-copy-outgrows-replica.md) |
| 2 | open | [A voter whose machine crashes while another is down stops the group](crash-while-one-down.md) |
| 2 | fixed, and never released | [An archive that was cut off for a moment never copies what a promotion gave up](cut-archive-never-reclaims.md) |
| 2 | fixed | [An indexed integer is not found by a DATE parameter](date-parameter-misses-indexed-integer.md) |
| 2 | fixed | [A DATETIME parameter matches no computed TIME, and a DATE fails in a row or a call](date-parameter-regressions.md) |
| 2 | fixed | [A `DELETE` counts rows that its own cascade has deleted first](delete-counts-cascaded-rows.md) |
| 2 | fixed | [Some deletes and tags of Dolt's push on write are taken, although the route is refused](delete-on-write-passes-as-by-hand.md) |
| 2 | fixed | [A float from a correlated subquery of a derived table gains digits in a text](derived-subquery-float-has-more-digits.md) |
| 2 | fixed | [A descending index from a newer Dolt is shown as ascending](descending-index-shown-ascending.md) |
| 2 | fixed | [`@@last_insert_id` is always 0, and `@@warning_count` is unknown](diagnostics-are-missing.md) |
| 2 | fixed | [A diff took an unrelated table for a renamed one](diff-calls-unrelated-table-renamed.md) |
| 2 | fixed | [Diffs did not show a change of foreign keys](diff-hides-foreign-key-change.md) |
| 2 | fixed | [A diff missed an edit within a repeated hour](diff-misses-edit-in-repeated-hour.md) |
| 2 | fixed | [A time that Dolt has narrowed is shown a second later](dolt-narrowed-time-shows-next-day.md) |
| 2 | fixed | [DROP leaves a table or a database whose name has an İ](dotted-capital-is-not-dropped.md) |
| 2 | documented | [A container that passes for a dump's process is shown the old position of its read lock](dump-program-by-pid.md) |
| 2 | fixed | [After a lone primary's fast clock is set right, a lagging replica answers `AS OF` with old rows](fast-clock-outlives-in-as-of.md) |
| 2 | fixed | [A backup from a follower with a fast clock makes `AS OF` answer for times that its restore lost](fast-followers-backup-hides-lost-time.md) |
| 2 | fixed | [Fast-forwards keep an `ALTER TABLE`, and all other writers of its branch, waiting](fast-forwards-hang-alter-and-writers.md) |
| 2 | fixed | [The feed missed a formula whose input got other places](feed-misses-new-places.md) |
| 2 | fixed | [The feed missed a formula whose names had come to mean other columns](feed-misses-repointed-formula.md) |
| 2 | open | [A replica with room for one import stays full when its branch is forced to another](forced-branch-keeps-replica-full.md) |
| 2 | fixed | [`referential_constraints` names the wrong key of the parent](foreign-key-listed-with-wrong-key.md) |
| 2 | fixed | [In a table without a primary key, a foreign key takes a leftover entry of an index for a row](foreign-keys-trust-leftovers.md) |
| 2 | fixed | [FOUND_ROWS() was 0 after LIMIT 0 or a COMMIT](found-rows-is-zero.md) |
| 2 | fixed | [A fraction matches a member in CASE and NULLIF](fraction-matches-a-member.md) |
| 2 | fixed | [An archive that had been full lacked data without saying so, and undo reached nothing before it](full-archive-hides-its-gap.md) |
| 2 | fixed | [History showed another value after a change of type](history-shows-other-enum-member.md) |
| 2 | fixed | [A huge JSON number counts as 0 in `BETWEEN`](huge-json-number-is-between-as-zero.md) |
| 2 | fixed | [A lost entry and a leftover cancelled in an index's count](index-compared-by-count.md) |
| 2 | fixed | [`LAST_INSERT_ID(value)` in a query or a condition tells the driver 0](insert-id-of-query-is-zero.md) |
| 2 | fixed | [JSON is compared with a DATE parameter as with a text](json-compares-with-date-parameter.md) |
| 2 | fixed | [A `GET_LOCK` that is killed fails, and yet holds its lock](killed-get-lock-keeps-lock.md) |
| 2 | fixed | [A ROLLBACK or COMMIT that KILL QUERY reaches leaves its transaction open](killed-rollback-is-committed.md) |
| 2 | fixed | [A replica that caught up late stored its backlog at five times the size](late-backlog-outgrows-replica.md) |
| 2 | fixed | [After a replica's promotion, a lagging archive loses what a late relay brings](late-relay-ends-archives-hold.md) |
| 2 | fixed | [Below a relay whose link is very late, a new replica never gets a snapshot](late-relay-gives-no-snapshot.md) |
| 2 | fixed | [A latin1 client's text matches among bytes, and is taken by a binary `ENUM`](latin1-text-among-bytes.md) |
| 2 | fixed | [A variable of LOAD DATA is compared with case, so wrong values are stored](loaded-variable-heeds-case.md) |
| 2 | fixed | [A second run that waits for a named lock stops all writers of its branch](lock-wait-stops-branch.md) |
| 2 | fixed | [The function `dolt_log` gives its dates in UTC](log-function-ignores-zone.md) |
| 2 | fixed | [The times of commits and entries ignored the session's zone](log-times-ignore-zone.md) |
| 2 | fixed | [A replica's snapshot hangs if its relay vanishes with its question to the primaries](lost-question-stalls-snapshot.md) |
| 2 | fixed | [A dump is empty if its node goes stale just before `SHOW TABLES LIKE '%'`](mariadb-dump-listing-is-unguarded.md) |
| 2 | fixed | [An `ENUM` or a `SET` is compared with a constant date or time by its number](member-beside-date-goes-by-number.md) |
| 2 | fixed | [A mirror drops the last copy of a commit that its source's promotion gave up](mirror-follows-promotions-setback.md) |
| 2 | fixed | [A condition on a float's text misses a row of a `UNION`](moved-condition-respells-float.md) |
| 2 | fixed | [A narrow link between voters hides a joined replica from `wait`](narrow-link-hides-joined-replica.md) |
| 2 | fixed | [After a dropped database is undone by a narrow pattern, a promotion generates keys again](narrow-undo-loses-counters-ceiling.md) |
| 2 | fixed | [A few formulas store another value than a query computes](new-formula-differs-from-query.md) |
| 2 | fixed | [A new password hides earlier changes of grants from the feed](new-password-hides-rights-change.md) |
| 2 | fixed | [A new replica answered the feed from its start with no events](new-replica-gives-short-feed.md) |
| 2 | fixed | [A merge with `--no-ff` hid the changes of the merged commits](no-ff-merge-hides-commits-changes.md) |
| 2 | fixed | [Beside a text column, a literal's bytes that are no text are treated otherwise than in MySQL](nontext-bytes-and-utf16.md) |
| 2 | fixed | [A small number beside a BOOLEAN is described as one](number-beside-boolean-reads-true.md) |
| 2 | documented | [A formula that Dolt or an earlier release stored can differ from a query](older-formula-differs-from-query.md) |
| 2 | documented | [A view from Dolt or an earlier release changes its meaning with its tables](older-view-rebinds.md) |
| 2 | fixed | [`price = COALESCE(NULL, price)` is false for a `FLOAT`](optional-filter-loses-floats.md) |
| 2 | fixed | [After an orderly stop and a reboot, the group waits for a joined replica that has left](orderly-stop-waits-for-gone-replica.md) |
| 2 | fixed | [Other commits take the room that a full follower lends to a forced branch](other-writes-take-trades-loan.md) |
| 2 | documented | [A key that is declared with `DESC` here is stored and shown as ascending](own-descending-index-is-ascending.md) |
| 2 | fixed | [Cherry-picks starve an autocommit `UPDATE`, and the writers behind it](picks-starve-update-and-writers.md) |
| 2 | fixed | [A prepared statement's literals take the collation of each run](prepared-literal-follows-set-names.md) |
| 2 | fixed | [A preview showed values under the wrong columns](preview-shifts-columns.md) |
| 2 | fixed | [A promoted node with one wrong byte in an old entry exits at every start, if the cluster has a relay](promoted-primary-exits-on-old-damage.md) |
| 2 | fixed | [After a replica's promotion, a relay waits for a commit that nobody has](promoted-replica-strands-relay.md) |
| 2 | fixed | [A promotion takes the floor back to the start of an archive that has restarted](promotion-copies-archives-past.md) |
| 2 | fixed | [After a replica's promotion, an archive that lags loses the imports that were held for it](promotion-ends-archives-hold.md) |
| 2 | fixed | [Promoting a new replica waits, without limit or output, for the whole old log](promotion-waits-for-whole-log.md) |
| 2 | fixed | [After a quick promotion, an archive is resynced within its hold](quick-promotion-resyncs-archive.md) |
| 2 | fixed | [`voter add` just after a start makes the group wait for a reboot that never was](quick-voter-add-waits-for-reboot.md) |
| 2 | fixed | [A counter went back to a key that a racing voter had generated](racing-voters-repeat-generated-key.md) |
| 2 | fixed | [Four rare expressions differ from MySQL's](rare-expressions-differ.md) |
| 2 | fixed | [A few comparisons with bytes or documents, and texts of mixed branches, differ from MySQL](rare-operands-beside-bytes-differ.md) |
| 2 | fixed | [A chosen float and a `DATETIME` parameter have fewer digits in a text than in MySQL](rare-texts-lack-digits.md) |
| 2 | fixed | [A few texts of floats and parameters, and a few comparisons, still differ from MySQL](rarest-spellings-differ.md) |
| 2 | open | [After a reboot of most voters, the group waits for its relays or an admin](reboot-waits-for-relays.md) |
| 2 | fixed | [A promoted replica finds no room for a history that would fit ten times](reclaim-outgrows-promoted-replica.md) |
| 2 | fixed | [A full replica kept a deleted branch whose name another had taken](replaced-branch-keeps-replica-full.md) |
| 2 | fixed | [Edits of a retired column went into its namesake](retired-column-merges-into-namesake.md) |
| 2 | fixed | [A mirror follows its source cluster's restore if a second epoch has begun there meanwhile](second-epoch-hides-restore-from-mirror.md) |
| 2 | fixed | [The second run of a statement repeats its calls of `GET_LOCK` and `RELEASE_LOCK`](second-run-repeats-named-lock.md) |
| 2 | fixed | [`SERIALIZABLE` and `FOR UPDATE` do not protect reads of diffs, logs and branches](serializable-misses-diff-reads.md) |
| 2 | fixed | [Any account on the machine can read a served backup as `root`](served-backup-open-to-all.md) |
| 2 | fixed | [Two promotions with wrong clocks both go on taking writes](skewed-promotions-both-write.md) |
| 2 | open | [An abandoned promotion with a fast clock stops the later one](skewed-promotions-stop-newer.md) |
| 2 | fixed | [A leader that falls silent while a voter copies from it stops the group for 50 s](snapshot-from-silent-leader-stops-group.md) |
| 2 | fixed | [One stalled disk stops the group, if another voter is taking a snapshot from it](snapshot-from-stalled-leader-stops-group.md) |
| 2 | fixed | [What was written during a voter's snapshot fills its disk, and it stays stuck](spool-fills-voter-for-good.md) |
| 2 | fixed | [A squash hid that a table was set aside](squash-hides-table-set-aside.md) |
| 2 | fixed, and never released | [After a squash, edits follow a table that only looks renamed](squash-passes-new-table-off-as-renamed.md) |
| 2 | fixed | [A dump at a stale node is empty, and ends with success](stale-node-dumps-nothing.md) |
| 2 | fixed | [`restore` waits for ever for a bucket that stalls](stalled-bucket-hangs-restore.md) |
| 2 | fixed | [When the leader's disk and another stall, every node refuses all reads](stalled-leader-gives-up-all-reads.md) |
| 2 | fixed | [A stalled leader hands over although the third voter is empty or full, and all reads end](stalled-leader-hands-over-beside-empty-voter.md) |
| 2 | fixed | [A stalled leader keeps the lead from two sound voters, of which one needs a snapshot](stalled-leader-keeps-lead-from-returning-voter.md) |
| 2 | fixed | [An only primary with one wrong byte in an old entry exits as soon as it starts](start-reads-old-damage.md) |
| 2 | fixed | [`IN`, `BETWEEN` and `CASE` compare a `TIME` with dates otherwise than MySQL](time-among-dates-differs.md) |
| 2 | fixed | [A time as an integer had a second 60](time-as-integer-has-second-60.md) |
| 2 | fixed | [A frame of an INTERVAL over a TIME was empty](time-frame-is-empty.md) |
| 2 | fixed | [In an older table, a generated `UPPER(name)` under a Turkish collation differs from a query's](turkish-generated-column.md) |
| 2 | fixed | [After two promotions at its source, a mirror misses a branch that was deleted and created again](two-promotions-hide-recreation-from-mirror.md) |
| 2 | fixed | [An expression's type depends on the statement around it](types-differ-by-statement.md) |
| 2 | fixed | [`undo --by` through an archive misses a squash of a deleted branch](undo-by-archive-misses-squash.md) |
| 2 | fixed | [`undo --by` misses a squash or a pick into a table that was altered](undo-by-misses-copy-after-alter.md) |
| 2 | fixed | [`undo --by` overlooks the commits of a branch's first push](undo-by-misses-pushed-branch.md) |
| 2 | fixed | [After the promotion of a replica with little room, `undo --by` missed a squash that a clone pushed](undo-by-misses-pushed-squash-after-promotion.md) |
| 2 | fixed | [`undo --by` loses track of a branch that another renames or rewords](undo-by-misses-renamed-reset.md) |
| 2 | fixed | [After the promotion of a replica with little room, `undo --by` silently missed a squash](undo-by-misses-squash-after-promotion.md) |
| 2 | fixed | [After a promotion, `undo --by` misses a later squash of a ref that has a copy](undo-by-misses-squash-of-a-squash.md) |
| 2 | fixed | [`undo --by` does not list a branch into which another has squashed or picked the user's commit](undo-by-misses-squash.md) |
| 2 | fixed | [`undo --by` restores a branch of a dropped database inside its namesake](undo-by-revives-dropped-database.md) |
| 2 | fixed | [`undo --by` misses a copy of only the end of a big commit, or of a very busy user](undo-by-samples-big-commits.md) |
| 2 | fixed | [`undo --by` misses a squash of a bare key, of one of two equal rows, or of a member of a document](undo-by-still-misses-squashes.md) |
| 2 | fixed | [`undo --by` gives a new table the ceiling of a dropped one, so the empty table takes no row](undo-by-uses-up-new-counter.md) |
| 2 | fixed | [Undoing the delete of a branch stops inserts into main's new table](undo-of-branch-uses-up-new-counter.md) |
| 2 | fixed | [Undoing a table's drop and re-creation loses its counter's ceiling, and a promotion generates keys twice](undo-over-remade-table-loses-ceiling.md) |
| 2 | fixed | [`undo` brings back a counter's old gaps, so values are generated twice](undo-revives-counters-gap.md) |
| 2 | fixed | [A dump of a served directory that was still filling in is empty, and ends with success](unfinished-backup-dumps-nothing.md) |
| 2 | fixed | [Fixes to queries change the formulas of older tables](upgrade-changes-stored-formulas.md) |
| 2 | fixed | [During an upgrade, `wait` passes without a joined replica that still answers](upgrade-hides-joined-replica-from-wait.md) |
| 2 | fixed | [A new view changes its rows with `ADD COLUMN` if an alias has no `AS`](view-alias-without-as-rebinds.md) |
| 2 | fixed | [A reader's `NO_BACKSLASH_ESCAPES` was said to change the rows of a view with `LIKE`](view-like-follows-reader.md) |
| 2 | fixed | [A column that is added later changes what a view means](view-rebinds-to-new-column.md) |
| 2 | fixed | [After a promotion, `wait` passes while a joined replica still shows the old state](wait-goes-by-heirs-staleness.md) |
| 2 | fixed | [`wait` passes without a joined replica whose `max_staleness` was raised while it was cut off](wait-misses-loosened-replica.md) |
| 2 | fixed | [After a restore, `wait` passes without a replica that joined later and serves without proof](wait-misses-unproven-replica.md) |
| 2 | fixed | [An archive that cannot reach another relay loses what a promoted replica left there](walled-archive-never-asks-through-primary.md) |
| 2 | fixed | [A serializable statement that read all branches ran 64 times while writers waited](watched-branch-list-stalls-writers.md) |
| 3 | fixed | [A big commit chases its branch for eight rounds, and never gains](a-big-commit-chases-its-branch.md) |
| 3 | fixed | [A voter rests for a minute after its disk has room again](a-voter-rests-though-it-has-room.md) |
| 3 | open | [A read lock that was abandoned in a fault refuses its process's next dump on another node](abandoned-lock-refuses-next-dump.md) |
| 3 | fixed | [A peer's acks could set any rate for its datagrams](acks-trusted.md) |
| 3 | fixed | [A column under an alias names no table, so a driver cannot write it back](aliased-result-has-no-origin.md) |
| 3 | fixed | [A merge is refused if both sides narrowed a column alike](alike-narrowing-is-refused.md) |
| 3 | fixed | [After an amend, a resync downloaded the whole database](amend-makes-resync-copy-all.md) |
| 3 | fixed | [An archive that stopped in the middle of a copy cannot be served](archive-in-mid-copy-cannot-be-served.md) |
| 3 | fixed | [A write that is set aside loses its author](aside-drops-author.md) |
| 3 | fixed | [A search fails over a virtual column that it does not read](audit-computes-other-columns.md) |
| 3 | fixed | [An autocommit `INSERT` generates a key that another branch had been given before](autocommit-generates-taken-key.md) |
| 3 | fixed | [A backlog that waits in the log is never detached](backlog-in-the-log-is-never-detached.md) |
| 3 | fixed | [A served backup refuses every password](backup-refuses-its-users.md) |
| 3 | fixed | [The test of a rolling restart behind a balancer fails on a busy machine](balancer-test-drops-busy-node.md) |
| 3 | fixed | [`BIT_OR`, `BIT_AND`, `BIT_XOR` and `JSON_OBJECTAGG` fail with `OVER`](bit-aggregates-refuse-windows.md) |
| 3 | fixed | [The test of the brake fails now and then](brake-test-lets-its-relay-fall-silent.md) |
| 3 | fixed | [Rot in a bucket is shared by every later backup](bucket-rot-unnoticed.md) |
| 3 | fixed | [A busy voter refuses requests for seconds after its link from the leader falls silent](busy-voter-stalls-at-cut-link.md) |
| 3 | fixed | [One scan at a relay shortened the whole cluster's history](cache-cuts-clusters-history.md) |
| 3 | fixed | [A cascade of exactly 15 levels ends otherwise than in MySQL](cascade-depth-differs.md) |
| 3 | fixed | [A local cluster that was just closed can be refused as running already](closed-cluster-stays-locked.md) |
| 3 | open | [Data crosses a full link more often than it must, while reads wait for it](cold-read-outlasts-full-link.md) |
| 3 | fixed | [A collection on the primary failed an `undo` from an archive](collection-fails-undo-from-archive.md) |
| 3 | fixed | [A table clashes if one side replaced a column by a copy twice](column-copied-twice-clashes.md) |
| 3 | fixed | [A transaction commits into a table that has replaced the one that it wrote](commit-lands-in-recreated-table.md) |
| 3 | fixed | [A stuck consumer of the feed used up its replica's hold](consumer-uses-up-replicas-hold.md) |
| 3 | fixed | [An open cursor goes on giving rows after their grant is revoked](cursor-outlives-grant.md) |
| 3 | fixed | [A damaged node waits ten seconds before it copies afresh](damaged-node-drains-for-ten-seconds.md) |
| 3 | fixed | [A follower that copies afresh after damage cannot borrow an upstream](damaged-replica-forgets-other-upstreams.md) |
| 3 | fixed | [A far link that closes with a packet missing seems to end cleanly](datagram-close-drops-tail.md) |
| 3 | fixed | [A panic in the work for one far link would end the node](datagrams-no-recover.md) |
| 3 | fixed | [A text column is parsed again for each date in a list](date-parameters-scan-text-index.md) |
| 3 | fixed | [A voter of five that reaches the leader only by a detour cannot make a big commit](detoured-voter-refuses-big-commits.md) |
| 3 | fixed | [Some statements miss a column whose name has an İ](dotted-capital-column-not-found.md) |
| 3 | fixed | [A shipment hangs half way after a change of parent](download-ends-another-upstreams-detour.md) |
| 3 | fixed | [A dump loses the comment of a table with a virtual column](dump-drops-table-comment.md) |
| 3 | fixed | [An election soon after a replica's orderly stop fails a sound dump](election-after-stop-fails-sound-dump.md) |
| 3 | fixed | [The engine's suite ran without foreign keys, and some of its skips hid answers](engine-suite-skips-foreign-keys.md) |
| 3 | fixed | [A big commit is refused while a quiet leader's disk stalls](failing-disk-delays-big-commit.md) |
| 3 | fixed | [A push fails if a table has a check, and a virtual column whose formula fails](failing-formula-refuses-push.md) |
| 3 | open | [A link that was often too narrow is avoided for up to a minute after its cure](narrow-link-is-avoided-after-its-cure.md) |
| 3 | open | [Replicas whose first upstream is in another region take a copy each across that link](far-home-multiplies-the-copies.md) |
| 3 | fixed | [After each start, the first search of an index under a Unicode collation reads all of it](first-search-reads-whole-index.md) |
| 3 | fixed | [After an upgrade, the dumps of tables with some float formulas do not load](float-formula-no-longer-loads.md) |
| 3 | fixed | [A flood over many branches delays all other changes](flood-over-many-branches.md) |
| 3 | fixed | [One replica's slow clock takes a lone primary's past away from `AS OF` and `undo`](followers-clock-blocks-undo.md) |
| 3 | no fault | [Forgetting a follower with a fast clock leaves a right primary's past refused](forget-leaves-past-in-doubt.md) |
| 3 | fixed | [A formula that failed in the feed's time zone stopped the feed](formula-error-stops-feed.md) |
| 3 | fixed, and never released | [An archive with no room for what a promotion gave up reports no problem](full-archive-reclaims-in-silence.md) |
| 3 | fixed | [Sound nodes behind a full link go stale, and refuse reads](full-link-refuses-reads.md) |
| 3 | fixed | [A relay whose disk is full of history cannot be promoted](full-relay-cannot-be-promoted.md) |
| 3 | fixed | [A full relay stays incomplete for up to a minute after it has room again](full-relay-sleeps-past-its-room.md) |
| 3 | fixed | [A lone primary goes on doubting its clock after the replica with the wrong one is gone](gone-replicas-clock-doubt-never-ends.md) |
| 3 | fixed | [Wrong passwords slow an own admin who has a namesake](guessing-slows-own-admin.md) |
| 3 | fixed, and never released | [Each change of leader gives up another day of history while a disk is tight](handover-shortens-history.md) |
| 3 | fixed | [`HAVING` is refused for a hidden outer table, or a capital alias of a random value](having-refuses-two-names.md) |
| 3 | fixed | [A voter that copies its old log from one whose disk stalls never becomes ready](history-from-stalled-voter-never-ends.md) |
| 3 | fixed | [Idle connections keep their last statements](idle-pool-keeps-statements.md) |
| 3 | fixed | [`INSERT ... SET k = 20, v = k + 1` is refused](insert-cannot-read-its-row.md) |
| 3 | fixed | [Dropping a column of a table without a primary key refused every merge](keyless-drop-column-refuses-merge.md) |
| 3 | fixed | [Unnamed foreign keys from one column to different tables clash in a merge](keys-to-other-parents-clash.md) |
| 3 | open | [An index that a newer Dolt has ordered otherwise cannot be searched if it is too large to sort in memory](large-reordered-index-is-refused.md) |
| 3 | fixed | [A latin1 client cannot write an accent into a table that has a binary column](latin1-text-refused-beside-bytes.md) |
| 3 | open | [After both sides give a text another type, a delete or an edit of that column refuses the table](lossless-retyping-refuses-edits.md) |
| 3 | fixed | [`undo --by` of a new change is refused while a promoted replica asks for old commits](lost-history-blocks-undo-by.md) |
| 3 | fixed | [The search of a damaged archive tries each byte of a lost pack](lost-pack-slows-archives-opening.md) |
| 3 | fixed | [A pack that had lost its end failed verify for ever, although its chunks were repaired](mended-pack-spoils-backups.md) |
| 3 | fixed | [A replica that kept only main needed more disk than one that kept everything](merge-inflates-keep-replica.md) |
| 3 | fixed | [A merge is refused if each side has added another foreign key without a name](merge-refuses-unnamed-keys.md) |
| 3 | fixed | [A mirror follows its source's setback if the node that it asks still has the undone commit](mirror-of-a-relay-follows-setback.md) |
| 3 | fixed | [A file that mixes LF and CRLF is refused, where the CR cannot be data](mixed-line-ends-fail-load.md) |
| 3 | open | [MySQL's `mysqldump --all-databases` is refused](mysqldump-refuses-all-databases.md) |
| 3 | fixed | [Of five voters, a big commit is refused if the first to have it also has a narrow link to the leader](narrow-donor-refuses-big-commit.md) |
| 3 | fixed | [One narrow link, between the writer's voter and the leader, refuses a big commit that a majority has](narrow-link-to-leader-refuses-big-commit.md) |
| 3 | fixed | [A voter whose link is a little faster than the writes never catches up](narrow-voter-never-catches-up.md) |
| 3 | fixed | [A near replica gets its bundles detached for ever](near-replica-gets-its-bundles-detached.md) |
| 3 | fixed | [A mirror pauses when its source deletes a merged branch and collects during a cut](needless-mirror-pauses.md) |
| 3 | fixed | [After an election, no replica can join with a token that names only a relay which is down](new-leader-forgets-silent-relay.md) |
| 3 | fixed, and never released | [A node that runs out of file descriptors ends the sessions of its own accounts](no-descriptors-shuts-out-own-accounts.md) |
| 3 | fixed | [LIMIT ? with NULL is an internal error, which rolls a write's transaction back](null-limit-drops-transaction.md) |
| 3 | fixed | [After 49fb151c has reverted a swap of names and a `DROP TABLE`, an older branch clashes](old-revert-of-swap-and-drop-clashes.md) |
| 3 | fixed | [A merge fails with an internal error after a rebuild in one commit, and a reload](old-revert-then-reload-panics.md) |
| 3 | fixed | [A view of db34dfc over a long unnamed result stops a dump](old-views-break-dumps.md) |
| 3 | fixed | [A voter sets its damaged data aside though no majority is left to give it back](only-voter-empties-itself.md) |
| 3 | fixed | [An open transaction generates a key that another branch has been given meanwhile](open-transaction-generates-taken-key.md) |
| 3 | fixed | [After an orderly stop and a reboot, the group waits for a listed replica although its only relay is back](orderly-stop-waits-for-listed-replica.md) |
| 3 | fixed | [A primary's start removes the record of one in another container](other-container-sweeps-memory.md) |
| 3 | fixed | [A parameter beside an introduced literal is an illegal mix](parameter-ties-with-introducer.md) |
| 3 | fixed | [A `KILL QUERY` is lost while its statement is being parsed](parse-not-interruptible.md) |
| 3 | fixed | [A new row clashes if a column had a dropped one's name for a while](passing-name-refuses-new-row.md) |
| 3 | fixed | [A backup of a moment before the upgrade from 9cc68fa forgets that a database is a mirror](past-seed-drops-old-mirror.md) |
| 3 | open | [Of paths that share an uplink, one can keep too small a share](path-keeps-small-share-of-uplink.md) |
| 3 | fixed | [A sound voter refuses a read that waited through its start, or a pause](pause-uses-up-a-reads-patience.md) |
| 3 | fixed | [The planted bug "ignore a protection" is caught only by chance](planted-protection-is-caught-by-chance.md) |
| 3 | fixed | [With the primary down, a table lock at a replica fails if another connection of its program reads](pooled-table-lock-fails-in-outage.md) |
| 3 | fixed | [`promote --dir` enrols a stopped node under the name of its directory](promote-enrols-directory-name.md) |
| 3 | open | [A promoted new follower refuses the times just before its first entry](promoted-log-start-is-undated.md) |
| 3 | fixed | [A promoted replica answers 410 for the log that it is copying](promoted-replica-says-pruned.md) |
| 3 | fixed | [After a replica's promotion, followers tell a consumer to wait for a log that nobody has](promotion-leaves-feed-at-503.md) |
| 3 | fixed | [A forced push after `dolt filter-branch` is refused as a rebase that lost edits](purge-taken-for-rebase.md) |
| 3 | fixed | [A value that its type cannot hold reaches a branch, if a tag is pushed first](pushed-tag-lets-misfits-onto-branch.md) |
| 3 | fixed | [`CREATE TABLE ... LIKE` copies a schema that an earlier entry has changed](racing-copy-uses-old-schema.md) |
| 3 | fixed | [Two racing statements both add, or both drop, one foreign key](racing-drops-of-a-foreign-key-both-succeed.md) |
| 3 | fixed | [After a replica's promotion, a new relay receives 370 MB for a store of 23](reclaim-multiplies-relays-copy.md) |
| 3 | fixed | [A relay behind a slow line leaves one sound parent after another, and shuns them afterwards](relay-shuns-a-blameless-upstream.md) |
| 3 | fixed | [Two relays in a cycle can choose each other again and again](relays-swap-for-ever.md) |
| 3 | fixed | [A reloaded child table of Dolt's refused a branch that had changed its schema](reloaded-child-table-refuses-merges.md) |
| 3 | fixed | [A reloaded table refused every merge if Dolt had created it](reloaded-dolt-table-refuses-merges.md) |
| 3 | fixed | [The runbook's steps for removing a user miss a primary that is cut off](removal-misses-cut-off-primary.md) |
| 3 | fixed | [A voter that is removed from a group of two ends the other's valid tokens](removed-voter-ends-valid-token.md) |
| 3 | fixed | [A column that was picked, reverted and picked again refused picked edits](repicked-column-refuses-edits.md) |
| 3 | fixed, and never released | [A replica that was given a new upstream cannot borrow another](repointed-replica-cannot-borrow.md) |
| 3 | fixed | [A primary whose directory is gone cannot be seeded to a bucket](rescue-cannot-reach-bucket.md) |
| 3 | fixed | [Clients that try again lock the admin out of a full node](retrying-clients-lock-admin-out.md) |
| 3 | fixed | [A column that `dolt_revert -m` brings back counts as a new one](revert-with-message-makes-new-column.md) |
| 3 | fixed | [A new row can clash needlessly after the revert of a rebuild and of other changes of columns](reverted-rebuild-clashes-needlessly.md) |
| 3 | fixed | [A reverted rebuild makes a renamed table another one, and its merge is refused](reverted-rebuild-forgets-rename.md) |
| 3 | fixed | [Three scripted merges that should clash succeed now and then](same-migration-makes-one-commit.md) |
| 3 | fixed | [The same migration on both sides refused the merge](same-migration-refuses-merge.md) |
| 3 | fixed | [A users file with the same size and time is not taken up](same-stamp-users-file-ignored.md) |
| 3 | fixed | [The first run of a statement uses up the keys and bytes that its second needs](second-run-uses-up-keys-and-bytes.md) |
| 3 | fixed, and never released | [`seed` fails on a node with many files, and calls the copy damaged](seed-runs-out-of-descriptors.md) |
| 3 | fixed | [A served backup does not read its users file again](served-backup-keeps-removed-account.md) |
| 3 | fixed | [A served backup refuses `AS OF` its own moment](served-backup-refuses-its-moment.md) |
| 3 | fixed | [A read lock whose connection has ended still fails a reader](session-ends-in-steps.md) |
| 3 | fixed | [A promotion's setback in one database pauses the mirrors of the others](setback-elsewhere-pauses-mirror.md) |
| 3 | fixed | [A session that is shut out keeps its read lock](shut-out-session-keeps-read-lock.md) |
| 3 | fixed | [Snapshots and dumps fail when the leader falls silent](silent-leader-fails-sound-dump.md) |
| 3 | fixed | [The delays of slow couriers in a row add up](slow-couriers-add-up.md) |
| 3 | fixed | [A voter whose disk takes over a second to sync never catches up with many writes](slow-disk-voter-never-catches-up.md) |
| 3 | fixed | [Sound voters refuse reads while a leader on narrow links sends a huge entry](slow-leader-refuses-reads.md) |
| 3 | fixed | [A replica that starts waits for a paused relay, although its other relay runs](slow-restart-unexplained.md) |
| 3 | fixed | [An election that takes two terms fails the dumps that hold a lock](split-vote-fails-sound-dump.md) |
| 3 | fixed | [After a squash of a keyless table's migration, equal tables clash](squashed-keyless-migration-clashes-with-itself.md) |
| 3 | open | [Voters refuse reads while a majority's disks stall under a write](stalled-disks-refuse-reads.md) |
| 3 | fixed | [A leader whose disk stalls during a `voter remove` keeps the lead](stalled-leader-hands-over-to-removed-voter.md) |
| 3 | fixed | [A replica that was stopped during an import took no copy at its resync](stopped-import-spoils-resync.md) |
| 3 | fixed | [A voter on a narrow link to the leader refuses everything if the other voter has restarted](straggler-without-shipment.md) |
| 3 | fixed | [A third slow courier makes sound replicas stale](third-slow-courier.md) |
| 3 | fixed | [A query that times out just after `BEGIN` at a distant leader ends the transaction](timeout-ends-distant-transaction.md) |
| 3 | fixed | [Two damaged voters of three wait for each other, and neither copies afresh](two-damaged-voters-never-mend.md) |
| 3 | fixed, and never released | [Two loads at once are refused for memory](two-loads-get-3170.md) |
| 3 | fixed | [A UDP socket that keeps failing takes a whole core, in silence](udp-read-spins.md) |
| 3 | fixed | [With one commit really lost, `undo` passes a plan that it then refuses, and calls the wrong branch lost](undo-blames-branch-that-archive-has.md) |
| 3 | fixed | [`undo --by` searches all branches for each new one](undo-by-scans-all-branches.md) |
| 3 | fixed | [After a tight replica's promotion, `undo` refuses a branch that an archive has](undo-ignores-archive-after-tight-promotion.md) |
| 3 | fixed | [One moment with a tight disk drops six of seven days of history](undo-window-collapses.md) |
| 3 | fixed, and never released | [Each insert reads a whole unique index on a digest, or on a mark for soft deletes](unique-digest-scans-each-insert.md) |
| 3 | fixed | [Inserts under a unique prefix take ten times as long](unique-prefix-inserts-slow.md) |
| 3 | fixed | [A users file that is unreadable for a moment can end its admins' tokens](unreadable-file-ends-tokens.md) |
| 3 | fixed | [After an upgrade, a backlog of unsigned entries crosses a link more than once](unsigned-backlog-is-sent-again-and-again.md) |
| 3 | open | [A backlog of unsigned entries is sent again and again while the primaries are down](unsigned-backlog-is-sent-again-in-outage.md) |
| 3 | fixed | [An upgraded replica below a late relay never takes an unsigned entry](unsigned-entry-stalls-late-replica.md) |
| 3 | fixed | [If the leader dies just after `voter add` of a third voter, the other two elect nobody](voter-add-returns-before-others-count-it.md) |
| 3 | fixed | [A voter with a very slow disk falls behind and refuses requests](voter-lags-in-storm-at-size.md) |
| 3 | fixed | [`voter lead` fails transactions that have just begun at the old leader](voter-lead-fails-transactions.md) |
| 3 | fixed | [A wider column stranded every branch that had edited its table](wider-column-strands-branches.md) |

## Found at 62e3f35c or later

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [If both sides move a column by add, copy and drop, an edit to NULL or to its default is lost](both-moved-column-loses-edit.md) |
| 1 | fixed | [Two transactions both hold a lock row, if one frees it before the other commits](changed-back-lock-runs-migration-twice.md) |
| 1 | fixed | [The clean-up of a transaction that clashed at DDL frees another's lock](clashed-migration-frees-others-lock.md) |
| 1 | fixed | [After a generated column is copied to a plain one and dropped, merged rows lack its value](copied-formula-loses-value.md) |
| 1 | fixed | [If both sides copy a column away, add it again and copy it back, an edit to NULL is lost](copy-back-on-both-sides-loses-edit.md) |
| 1 | fixed | [If a column is copied into one that both branches have, and dropped, a merged new row loses its value](copy-into-older-column-loses-value.md) |
| 1 | fixed | [After a column is moved by add, copy and drop, a merged new row loses its value](copy-to-new-name-loses-value.md) |
| 1 | fixed | [Across a moved column, a delete beats an edit to NULL without a clash](delete-beats-edit-across-move.md) |
| 1 | fixed | [A dump omits Dolt's stored functions, and some procedures, in silence](dump-omits-dolts-functions.md) |
| 1 | fixed | [After two columns exchange their names by copies, an edit to NULL is lost](exchanged-copies-lose-edit-to-null.md) |
| 1 | fixed | [A record of the Raft log whose sync failed is trusted after a restart](failed-sync-is-trusted-after-restart.md) |
| 1 | fixed | [A write of 32 rows or more computes a generated column by the connection's collation](long-write-computes-by-connection.md) |
| 1 | fixed | [After a column is moved to one with a default, a merged new row's NULL becomes that default](moved-null-becomes-default.md) |
| 1 | fixed | [After 49fb151c has reverted a rebuild and a swap of names, a branch from inside that range has its columns crossed](old-revert-of-rebuild-crosses-inner-branch.md) |
| 1 | fixed | [A promotion drops a source of the log after 5 s, and goes on without a word](promotion-drops-silent-source.md) |
| 1 | fixed | [A promotion takes a failed fetch for a commit that nobody has](promotion-takes-silence-for-absence.md) |
| 1 | fixed | [While no relay answers, a promotion gives up a deleted branch that a running replica has](promotion-without-relays-skips-replicas.md) |
| 1 | open | [A publication without `--tables` shows every table to a partner who is granted it afterwards](publication-leaks-by-a-later-grant.md) |
| 1 | fixed | [A first publication without `--tables` shows every table to those whose grant has a pattern](publication-leaks-through-a-pattern.md) |
| 1 | fixed | [A resumed `restore` trusts bytes whose sync failed](resumed-restore-trusts-failed-sync.md) |
| 1 | fixed | [After the revert of a rebuild that renames a column, a merged new row loses its value](reverted-rebuild-loses-renamed-column.md) |
| 1 | fixed | [A dropped column's value merges into one that a revert has restored](reverted-swap-crosses-columns.md) |
| 1 | fixed | [`seed /var/tmp/x` succeeds under systemd, and there is no backup](seed-vanishes-into-private-tmp.md) |
| 1 | fixed | [An `UPDATE` of listed keys keeps a copy of a long parameter for each row](sketches-copy-a-long-parameter.md) |
| 1 | fixed | [A lone primary takes a slewed clock for an unchanged one](slewed-clock-passes-for-unchanged.md) |
| 1 | fixed | [A stage is saved although its spool failed to write](spool-forgets-failed-write-back.md) |
| 1 | fixed | [After the squash of a rebuild that renames a column, a merged new row loses its value](squashed-rebuild-loses-renamed-column.md) |
| 1 | fixed | [The promotion of a node with little room drops the newest deleted commits without a word](tight-promotion-drops-deleted-commits.md) |
| 1 | fixed | [After two copies through one scratch name, one column's value merges into another](two-copies-cross-columns.md) |
| 1 | fixed | [Two transactions both hold a value of a unique key](unique-value-held-twice.md) |
| 1 | fixed | [An edit merges into an unrelated column that took the name of a dropped one](unrelated-column-takes-edit.md) |
| 1 | fixed | [`--ours` leaves out the other side's new rows across a moved or replaced column](winner-drops-new-row.md) |
| 2 | fixed | [`--column` is applied to a side that has kept the column](stated-drop-applies-to-both-sides.md) |
| 2 | fixed | [A client that insists on compression hangs](compression-request-hangs-client.md) |
| 2 | fixed | [A follower that keeps nothing waits for each branch before its first generated key](followers-first-key-waits-for-each-branch.md) |
| 2 | fixed | [The global read lock is not taken under table locks, and misses a table called dual](global-lock-not-taken-under-table-locks.md) |
| 2 | fixed | [With a bound of its own, a transaction at a follower misses confirmed rows](own-bound-makes-followers-transaction-stale.md) |
| 2 | fixed | [A big write that races others on its branch stops every follower](references-after-signposts-stop-followers.md) |
| 2 | fixed | [A renamed table generates values again that another node has given](rename-repeats-other-nodes-values.md) |
| 2 | fixed | [After a comment that begins with `/*/`, code for a later MySQL is run](slash-comment-hides-versions.md) |
| 2 | fixed | [A spoilt bundle in a relay's log stops a follower that keeps only some refs](spoilt-bundle-stops-follower.md) |
| 2 | fixed | [A merge on a connection with a loose bound on staleness misses confirmed writes](stale-merge-misses-confirmed-writes.md) |
| 2 | fixed | [One stalled connection hangs `seed s3://`](stalled-upload-hangs-seed.md) |
| 3 | fixed | [A write that changes nothing makes a commit](a-seal-alone-makes-a-commit.md) |
| 3 | fixed | [A seal shows as a change](a-seal-shows-as-a-change.md) |
| 3 | fixed | [Big records pile up in a backlog](big-records-pile-up-in-a-backlog.md) |
| 3 | fixed | [Asking for one table's columns reads every schema](catalog-lookup-reads-every-table.md) |
| 3 | fixed | [In a long write, a `CASE` over keys tries each branch again](cloned-case-tries-each-branch.md) |
| 3 | fixed | [A long transaction fails with "chunk is missing" after a reset and a collection](commit-needs-collected-commit.md) |
| 3 | fixed | [A primary that has just lost its disk tells followers that chunks are gone](empty-voter-says-chunks-are-gone.md) |
| 3 | fixed | [A follower refuses rows that keep a check in their writer's time zone](follower-refuses-rows-of-another-zone.md) |
| 3 | fixed | [A follower's write is "interrupted" when its voter falls out of touch](followers-write-interrupted-by-its-voter.md) |
| 3 | fixed | [A follower's write is refused for one voter's trouble](followers-write-is-refused-for-one-voters-trouble.md) |
| 3 | fixed | [A full collection keeps the bytes of deleted data](full-collection-keeps-deleted-text.md) |
| 3 | fixed | [The first `gc --full` can leave a deleted big commit](erasure-races-a-shipments-lease.md) |
| 3 | fixed | [A voter with a slow disk leaves the leader's probe unanswered](slow-disk-leaves-a-probe-unanswered.md) |
| 3 | fixed | [A branch at a hash is refused while a follower fills in its log](branch-at-a-hash-is-refused-while-the-log-fills.md) |
| 3 | open | [A commit too big for the Raft log waits for the leader's disk](big-commit-waits-for-leaders-disk.md) |
| 3 | open | [A primary whose disk reads slowly holds up its own clients](slow-reads-hold-a-primarys-clients.md) |
| 3 | open | [Primaries that are catching up tell a read that its chunks are gone](lagging-voters-say-chunks-are-gone.md) |
| 3 | fixed | [A commit at a follower got an internal error](followers-commit-panics-in-vetting.md) |
| 3 | open | [A replica that starts late in a shared first copy takes a copy of its own](late-replica-takes-its-own-copy.md) |
| 3 | fixed | [`serve --backup` and `demo` end at once in the image](image-cannot-serve-backup.md) |
| 3 | fixed | [A relay that measures the voters under load does without a short cut for 20 minutes](load-costs-the-short-cut.md) |
| 3 | fixed | [A transaction that gives up very many values of a unique `TEXT` clashes with unrelated inserts](many-given-up-values-clash.md) |
| 3 | fixed | [Replicas that cannot serve each other go on waiting for their couriers](near-couriers-borne-for-good.md) |
| 3 | fixed | [A sort computes its key at each comparison](nearest-rows-measure-again.md) |
| 3 | fixed | [A `NULL` in a list of tags gives an internal error](null-in-a-list-of-tags.md) |
| 3 | fixed | [A voter's count of its room leaves out chunks that are yet to be made](openings-take-no-room.md) |
| 3 | fixed | [An outage makes `restore` start over](outage-makes-restore-start-over.md) |
| 3 | fixed | [A node's pause from a path can outlast the trouble by a minute](pause-outlasts-its-trouble.md) |
| 3 | fixed | [A pool keeps its connections to a stale replica](pool-stays-on-stale-replica.md) |
| 3 | fixed | [The race detector crashes in a test in simulated time](race-detector-crashes-in-a-bubble.md) |
| 3 | fixed | [A transaction under READ COMMITTED reads through a view that it has released](read-committed-reads-through-a-released-view.md) |
| 3 | fixed | [A node's second address gets no datagrams](second-address-gets-no-datagrams.md) |
| 3 | fixed | [A spatial index is listed as BTREE](spatial-index-is-listed-as-btree.md) |
| 3 | fixed | [A join on a spatial relation ignores the index](spatial-join-ignores-index.md) |
| 3 | fixed | [A relay whose dials to the voters are dropped holds hundreds of sockets](standbys-pile-up-sockets.md) |
| 3 | fixed | [A node that stops during a copy reports an outage of its source](stopped-copy-blames-its-source.md) |
| 3 | fixed | [The tests of summaries do not wait for the summarizer](test-outruns-the-summarizer.md) |
| 3 | fixed | [A push is told that its own commit is absent while a twin of it finishes](twin-commit-hides-chunk.md) |
| 3 | fixed | [Two transactions both hold a unique prefix, in spellings of different lengths](unique-prefix-held-twice.md) |
| 3 | fixed | [The replicas of a returning region leave their relay, and fetch from afar what it is fetching](returning-replicas-leave-their-relay.md) |
| 3 | fixed | [`status` blames the link to a starved relay](status-blames-link-of-starved-relay.md) |
| 3 | fixed | [A node that replays a long backlog says that it gets none of its data](replay-is-no-progress.md) |
| 3 | fixed | [A pusher's forged seal is believed](forged-seal-is-believed.md) |
| 3 | open | [A false seal is believed if a mirror brings it, or if it is stored already](unvetted-seal-is-believed.md) |
| 2 | fixed | [A search misses a row whose virtual text Dolt computed otherwise](dolts-virtual-text-misleads-a-search.md) |
| 3 | fixed | [A push fails if an indexed formula overflows in any of its commits](indexed-failing-formula-refuses-push.md) |
| 3 | fixed | [A column that a squash added and dropped stays beside its copy](squash-hides-a-passing-column.md) |
| 3 | fixed | [A follower's write that names an unknown commit waits for every voter](unknown-commit-waits-for-every-voter.md) |

## Found at 10173b19 or later

| Grade | State | Bug |
|--:|---|---|
| 1 | fixed | [A listing that breaks off lets a drill's backup stand for the cluster](broken-listing-hides-drill.md) |
| 1 | fixed | [A bulk `UPDATE` mixes up long keys](bulk-update-mixes-up-long-keys.md) |
| 1 | fixed | [A commit across a promotion never ends](commit-across-promotion-stops-branch.md) |
| 1 | fixed | [Each transaction of 200 rows leaves its edits in memory](committed-edits-stay-in-memory.md) |
| 1 | fixed | [A grant opens a branch of that name that was deleted or reset before it](deleted-publication-stays-readable.md) |
| 1 | fixed | [Ten distances to one large polygon end a node](distance-to-coast-kills-node.md) |
| 1 | open | [An earlier release's publication with a message of its own can hide a replaced column](earlier-publication-passes-for-squash.md) |
| 1 | fixed | [After a release is edited, the next publication tells merges nothing](edited-release-loses-its-stamp.md) |
| 1 | fixed | [`gc --full` fills the disk beside a backup or a reader, and writes stop](erasure-beside-backup-stops-writes.md) |
| 1 | fixed | [A directory whose sync has failed is trusted at its next sync](failed-directory-sync-is-trusted.md) |
| 1 | fixed | [The feed's consumers kill a replica when a large database is dropped](feed-of-drop-kills-node.md) |
| 1 | fixed | [Its first follower stops an only primary that has one wrong bit in an old entry](first-follower-stops-only-primary.md) |
| 1 | fixed | [Transactions of one statement each kill a primary](first-writes-kill-primary.md) |
| 1 | open | [Dolt and earlier releases can hide a type that a column went through](foreign-commit-hides-a-type.md) |
| 1 | fixed | [A write lands on a stale read of another database when the lead moves](handover-lands-stale-read.md) |
| 1 | fixed | [An edited row without a key gets an added column's later default](keyless-edit-gets-later-default.md) |
| 1 | fixed | [A killed commit hides itself from the next writer](killed-commit-hides-rival.md) |
| 1 | fixed | [Lookups by lists of keys kill a replica](listed-lookups-kill-node.md) |
| 1 | fixed | [A crowd of lookups by lists kills a replica](lookups-of-lists-kill-node.md) |
| 1 | fixed | [A follower's write lands on a stale read of another database when its line breaks](lost-turn-lands-stale-read.md) |
| 1 | fixed | [A primary dies when a limit on its data segment is set after its start](mapped-heap-meets-data-limit.md) |
| 1 | fixed | [A merged row gets the first member of a required ENUM](merge-gives-first-enum-member.md) |
| 1 | fixed | [A merged row keeps the result of a formula whose input is another column now](merge-keeps-formula-of-former-column.md) |
| 1 | fixed | [An edit to NULL is lost in a column that both sides added](merge-loses-null-in-picked-column.md) |
| 1 | fixed | [A merge moves an instant of the repeated hour](merge-shifts-repeated-hour.md) |
| 1 | fixed | [A merged row breaks a check beside a column that was added again](merge-skips-check-of-readded-column.md) |
| 1 | fixed | [A merge skips the types that a column went through](merge-turns-members-into-places.md) |
| 1 | fixed | [A merged row gets a migration's placeholder if the table was empty](merged-row-gets-placeholder.md) |
| 1 | fixed | [A data directory that was just moved is lost in a power cut](moved-data-lost-in-power-cut.md) |
| 1 | open | [A follower of an older protocol lets voters serve an old snapshot](older-follower-vouches-for-snapshot.md) |
| 1 | fixed | [After an older tag is published, a value merges into an earlier column of its name](older-publication-takes-newer-value.md) |
| 1 | fixed | [One idle transaction kills a primary](open-transaction-kills-primary.md) |
| 1 | fixed | [A merged row skips a type that trims or pads](padded-step-is-skipped.md) |
| 1 | fixed | [A cherry-pick into a branch of releases edits another row](pick-into-release-edits-other-row.md) |
| 1 | open | [A cherry-pick takes two columns that were added apart for one](pick-joins-columns-added-apart.md) |
| 1 | fixed | [A message that quotes the notes of a squash swaps the values of later merges](quoted-message-moves-values.md) |
| 1 | fixed | [An edit lands in another row of a reload that renamed a column](reimport-under-new-heading-crosses-rows.md) |
| 1 | fixed | [A publication to a branch of its source tells nothing of a replaced column](release-branch-hides-replaced-column.md) |
| 1 | fixed | [Changes are lost or misdirected after a reload under other keys](reload-under-new-keys-loses-changes.md) |
| 1 | fixed | [An edit lands in another row after a key was replaced by a copy](renumbered-key-takes-edit-of-other-row.md) |
| 1 | fixed | [A new child gets another parent after its foreign key was pointed elsewhere](repointed-key-takes-new-child.md) |
| 1 | fixed | [A reset hides a rival that is under way](reset-hides-rival-from-lock.md) |
| 1 | fixed | [A procedure commits past another's change to a locked table](reset-passes-table-lock.md) |
| 1 | fixed | [A message that begins like a revert's brings a dropped column back](revert-in-message-revives-column.md) |
| 1 | fixed | [After a release is reverted, the next publication tells merges nothing](reverted-release-loses-its-stamp.md) |
| 1 | fixed | [A table that is published again after a rollback takes values into the wrong columns](rollback-past-table-crosses-columns.md) |
| 1 | fixed | [Slow readers of wide, empty rows end a node](sparse-rows-of-slow-clients-kill-node.md) |
| 1 | fixed | [A voter whose disk works again dies out of memory](thawed-voter-runs-out-of-memory.md) |
| 1 | fixed | [After a second import by GDAL, --theirs empties a row](theirs-after-import-empties-row.md) |
| 1 | fixed | [A locking read AS OF a branch locks another at the same commit](twin-branch-takes-lock.md) |
| 1 | open | [If both sides load a table anew under other keys, a delete is lost](two-reloads-lose-a-delete.md) |
| 1 | fixed | [An undo of very many branches kills a primary](undo-of-many-branches-kills-primary.md) |
| 1 | fixed | [A wide `BIT` is compared as a double](wide-bits-compare-as-doubles.md) |
| 1 | fixed | [Reading many wide tables kills a replica](wide-tables-outgrow-cache.md) |
| 1 | fixed | [Searches by place for slow clients kill a replica](windows-of-slow-clients-kill-node.md) |
| 2 | fixed | [`[[:alpha:]]` misses the vowel signs of Thai and Hindi](alpha-class-misses-vowels.md) |
| 2 | fixed | [An ALTER TABLE at a follower stops the branch's writers](alter-at-follower-stops-writers.md) |
| 2 | fixed | [Amends of other branches starve a merge](amends-elsewhere-starve-merges.md) |
| 2 | fixed | [An archive takes a relay that does not answer for one that has nothing](archive-takes-silent-keeper-for-empty.md) |
| 2 | fixed | [A bot stops the writers of a branch that it may not read](bot-stops-hidden-branch.md) |
| 2 | fixed | [An index finds nothing below the double 2^63](bound-at-two-to-63-loses-rows.md) |
| 2 | fixed | [A broken link reads as a missing chunk](broken-link-reads-as-missing-chunk.md) |
| 2 | fixed | [A merge at a follower that lacks data stops the branch's writers](cold-merge-at-follower-stops-writers.md) |
| 2 | fixed | [A replica that reads through gives rows twice](cold-tags-repeat-rows.md) |
| 2 | fixed | [`CONVERT` drops the letter after one that it lacks](convert-drops-last-letter.md) |
| 2 | fixed | [Merges take ever longer when branches merge each other crosswise](crossing-merges-never-end.md) |
| 2 | fixed | [A default's `CASE` draws its random operand for each branch](default-draws-for-each-branch.md) |
| 2 | fixed | [A stream of deletes keeps a replica from filling a long gap](deletes-starve-the-fill.md) |
| 2 | fixed | [The end of a failed write fails a start or a seed](end-of-failed-write-is-unreadable.md) |
| 2 | fixed | [A second `gc --full` beside a reader stops the writes](erasure-borrows-after-empty-pass.md) |
| 2 | fixed | [A follower keeps asking the former keeper of the named locks](follower-asks-former-lock-keeper.md) |
| 2 | fixed | [A follower goes on writing through a voter whose disk hangs](follower-stays-with-hung-voter.md) |
| 2 | fixed | [A formula keeps the name of a table that is called `events`](formula-of-table-named-events.md) |
| 2 | fixed | [A full voter and its only follower wait for each other](full-voter-and-its-follower-stay-stale.md) |
| 2 | fixed | [The text `'12E'` equals 12, and is false](house-number-with-e-is-false.md) |
| 2 | fixed | [The house number `'12E'` is zero beside a number](house-number-with-e-is-zero.md) |
| 2 | fixed | [A cold read never ends while the disk of its cache hangs](hung-cache-stops-cold-reads.md) |
| 2 | fixed | [Dolt clients never get an answer from a node whose disk hangs](hung-disk-stops-dolt-clients.md) |
| 2 | fixed | [A voter whose disk hangs stays in the balancer, and never ends a large write](hung-voter-swallows-large-writes.md) |
| 2 | fixed | [The sessions of a lagging follower starve a branch](lagging-follower-starves-branch.md) |
| 2 | fixed | [A lapsed turn on a quiet branch costs a write its own](lapsed-read-turn-drops-written-one.md) |
| 2 | fixed | [Two transactions both hold a lock row that each adds and removes](lock-row-in-one-transaction.md) |
| 2 | fixed | [A long message keeps a commit, and its branch, busy past the timeout](long-message-outlasts-timeout.md) |
| 2 | fixed | [A lookup names a column with the comma before it](lookup-names-column-with-comma.md) |
| 2 | fixed | [A merge of two bases fails with "chunk is missing"](merge-of-two-bases-misses-chunk.md) |
| 2 | fixed | [Lookups of the nearest shapes delay changes and other users](nearest-lookups-delay-changes.md) |
| 2 | fixed | [A negative bound empties the search of a `BIT(64)`](negative-bound-empties-bit-index.md) |
| 2 | fixed | [A MODIFY lets a spatially indexed column take NULL, and searches then fail](nullable-shape-breaks-spatial-index.md) |
| 2 | fixed | [The area of an ocean is that of the other side](ocean-area-is-negative.md) |
| 2 | fixed | [Relating a tile to an ocean with islands takes minutes](ocean-relation-never-ends.md) |
| 2 | fixed | [A publication at a follower never ends while its source is busy](publication-at-follower-starves.md) |
| 2 | fixed | [After Dolt's pull, a unique index lacks its `NULL`s](pulled-unique-index-loses-nulls.md) |
| 2 | fixed | [A unique index without its `NULL`s stops the table that refers to it](pulled-unique-index-stops-child-table.md) |
| 2 | fixed | [Pushes starve a long UPDATE, and all behind it](pushes-starve-update.md) |
| 2 | fixed | [A formula that Dolt stored with its table's name stops the table](qualified-formula-stops-table.md) |
| 2 | open | [Keys repeat if two branches create a table of one name at once](racing-create-drops-counter.md) |
| 2 | open | [An only primary cannot go on, or be promoted, if a logged write reads refs that were damaged since](refs-damaged-under-a-logged-write.md) |
| 2 | fixed | [A table of Dolt's cannot be read after its rename](renamed-dolt-table-unreadable.md) |
| 2 | fixed | [Keys are generated again after a rename is reset, reverted or pushed](reset-of-rename-repeats-keys.md) |
| 2 | fixed | [The promotion of a relay that has just returned takes minutes](returned-relay-promotes-for-minutes.md) |
| 2 | fixed | [A row subquery misses a date that its values find](row-subquery-misses-date.md) |
| 2 | fixed | [A SET that turns autocommit off begins on an old view](set-begins-on-old-view.md) |
| 2 | fixed | [Slow syncs fail a big UPDATE of a busy table](slow-syncs-fail-big-update.md) |
| 2 | fixed | [A follower whose disk hangs keeps its turn](stuck-follower-keeps-turn.md) |
| 2 | fixed | [An index on a tag is stored otherwise than Dolt stores it](tag-index-differs-from-dolts.md) |
| 2 | fixed | [`undo --by` does not list a copy of a cleared cell beside a wider key](undo-by-misses-cleared-cell.md) |
| 2 | fixed | [`undo --by` does not list a branch that took the edit into another column](undo-by-misses-copied-column.md) |
| 2 | fixed | [`undo --by` does not list a branch that a first publication has made](undo-by-misses-first-publication.md) |
| 2 | fixed | [`undo --by` misses an edit that was moved between two columns that remain](undo-by-misses-moved-edit.md) |
| 2 | open | [Keys repeat after a swap of two tables that were created under one name is undone](undone-swap-of-twins-repeats-keys.md) |
| 2 | fixed | [An upgrade of primaries in containers never ends](upgrade-of-containers-never-ends.md) |
| 2 | fixed | [The migration of an index on a tag keeps the keys of deleted rows](upgraded-tag-index-keeps-ghosts.md) |
| 2 | fixed | [`UPPER` turns Georgian into letters that no collation knows](upper-changes-georgian.md) |
| 2 | open | [`UPPER` in one statement misses what a table's formula made of Georgian](upper-misses-formula-across-subquery.md) |
| 2 | fixed | [A view that wins a merge gets the loser's mode](winning-view-takes-losers-mode.md) |
| 2 | fixed | [A write before GET_LOCK keeps the old position](write-before-lock-reads-stale.md) |
| 2 | fixed | [A write that reads an only primary's damaged refs stops every database for good](write-to-damaged-refs-wedges-primary.md) |
| 3 | open | [`ALTER TABLE` computes a formula over values for which a write is refused](alter-takes-formula-that-writes-refuse.md) |
| 3 | fixed | [Amends of other branches fail a long transaction at a follower](amends-elsewhere-fail-long-transaction.md) |
| 3 | open | [The lag misses its goal in a flood and after a region's outage](bad-days-miss-their-goals.md) |
| 3 | fixed | [A blank text stops the writes that compare its column with a number](blank-text-stops-writes.md) |
| 3 | open | [Bytes in a document have the wrong tag](blob-in-document-has-wrong-tag.md) |
| 3 | fixed | [A check passes a document that it refuses once stored](check-passes-row-that-then-breaks-it.md) |
| 3 | fixed | [A clash advises only the flag that loses the value](clash-advises-only-null.md) |
| 3 | open | [Asking for one table's columns lists every database](columns-of-one-table-read-every-database.md) |
| 3 | open | [`CREATE DATABASE` takes longer with each database that exists](create-database-is-quadratic.md) |
| 3 | fixed | [The boxes of two crossing streets do not overlap](crossing-boxes-do-not-overlap.md) |
| 3 | open | [The dashboard can blame a sound link, and has small faults](dashboard-misleads.md) |
| 3 | fixed | [`ALTER TABLE` refuses a `DATE` that defaults to the clock](date-default-now-refused-by-alter.md) |
| 3 | open | [A drop that an earlier release reverted stops merges until a flag is given](earlier-undone-drop-blocks-deletes.md) |
| 3 | fixed | [An empty table shows its neighbour's row length](empty-table-shows-neighbours-row-length.md) |
| 3 | open | [An erasure misses the folder of the Dolt server](erasure-misses-dolt-folder.md) |
| 3 | fixed | [One lost leaf makes every `gc --full` fail](erasure-stops-at-lost-leaf.md) |
| 3 | fixed | [A former leader's count of time lets the floor rise early](former-leader-ages-the-log.md) |
| 3 | fixed | [A stored formula on a cascading key's column breaks the dump](formula-on-cascading-key-breaks-dump.md) |
| 3 | fixed | [A full primary refuses the writes of an idle follower](full-voter-refuses-followers-writes.md) |
| 3 | fixed | [The guard of memory leaves a commit's outcome unknown](guard-leaves-commit-in-doubt.md) |
| 3 | fixed | [Tests of the heap depend on the tests before them](heap-tests-depend-on-earlier-ones.md) |
| 3 | fixed | [A hidden branch fails a limited user's commit](hidden-branch-fails-commit.md) |
| 3 | open | [A node whose disk hangs refuses Dolt clients](hung-disk-refuses-dolt-clients.md) |
| 3 | fixed | [A spatial search waits 10 s for a disk that hangs](hung-disk-stops-spatial-search.md) |
| 3 | fixed | [A hung disk at the first primary ends the named locks of all followers](hung-first-primary-ends-followers-locks.md) |
| 3 | fixed | [A follower whose disk hangs keeps a named lock](hung-follower-keeps-named-lock.md) |
| 3 | fixed | [A lone primary whose disk hangs takes writes, and leaves each in doubt](hung-lone-primary-takes-writes.md) |
| 3 | fixed | [The status is healthy while no primary can write](hung-primary-has-no-problems.md) |
| 3 | fixed | [A short statement at a voter whose disk hangs runs 64 times, and clashes](hung-voter-clashes-autocommit.md) |
| 3 | fixed | [The status is healthy while the disk of a voter hangs](hung-voter-looks-healthy.md) |
| 3 | fixed | [The turns of a voter whose disk hangs add up](hung-voters-turns-add-up.md) |
| 3 | fixed | [A gateway that ignores ranges makes `restore` call a sound backup damaged](ignored-range-condemns-backup.md) |
| 3 | fixed | [After a second import by GDAL, each change of a branch is refused](import-again-refuses-merges.md) |
| 3 | fixed | [A joined `UPDATE` on an expression fails beside an index on one](joined-update-beside-expression-index-panics.md) |
| 3 | fixed | [A killed lookup starts again in the planner](killed-lookup-starts-again.md) |
| 3 | fixed | [A restore that is killed while it moves its files cannot go on](killed-restore-cannot-go-on.md) |
| 3 | open | [In a latin1 database, `LOAD DATA` cannot compare a field with a variable](latin1-load-refuses-variable.md) |
| 3 | fixed | [A transaction that only locks misses a commit that was reset and pruned](lock-misses-pruned-reset.md) |
| 3 | open | [A statement of over 3 s on a busy row clashes at a voter whose disk hangs](long-statement-at-hung-voter-clashes.md) |
| 3 | fixed | [A long write of wide rows is refused on an idle node](long-write-outgrows-memory.md) |
| 3 | fixed | [A merge is quadratic in the number of columns](merge-is-quadratic-in-columns.md) |
| 3 | fixed | [A merge computes a stored formula again in its own time zone](merge-recomputes-day-in-its-own-zone.md) |
| 3 | fixed | [A merge takes VARCHAR(100) for wider than TINYTEXT](merge-takes-narrower-text.md) |
| 3 | fixed | [A merge joins attributes that CREATE TABLE refuses together](merged-column-cannot-be-declared.md) |
| 3 | fixed | [The dump of a merged column does not load](merged-column-does-not-load.md) |
| 3 | fixed | [Equal new rows merge with one UUID](merged-twins-share-uuid.md) |
| 3 | fixed | [A mirror that polls keeps a quiet cluster's deleted packs](mirror-keeps-erasure-from-ending.md) |
| 3 | fixed | [A mirror whose user has one connection locks itself out](mirror-locks-itself-out.md) |
| 3 | fixed | [A monitor takes a named lock at the first primary](monitor-takes-named-lock.md) |
| 3 | fixed | [A lookup of the nearest shapes cannot be killed](nearest-lookup-cannot-be-killed.md) |
| 3 | fixed | [A lookup of the nearest shapes outlasts its user's timeout](nearest-lookup-outlasts-timeout.md) |
| 3 | fixed | [A change of the default branch fails the writers of the old one](new-default-fails-writers.md) |
| 3 | fixed | [A formula that overflows on a merged row makes the preview fail](overflowing-formula-fails-preview.md) |
| 3 | fixed | [A delete passes over an edit that a publication has folded into a new column](publication-hides-edit-from-delete.md) |
| 3 | fixed | [A delete clashes across a published new column whose type was corrected](published-correction-blocks-deletes.md) |
| 3 | fixed | [`verify` on a read-only mount fails a backup that parity mends](read-only-verify-condemns-mendable-backup.md) |
| 3 | fixed | [A relay never hears a voter again that was taken out of its `upstreams`](relay-goes-deaf-to-unlisted-voters.md) |
| 3 | open | [After a burst, a relay packs it anew for each replica that returns](relay-repacks-burst-for-each-replica.md) |
| 3 | open | [After a burst, a relay searches its log for bundles that it lacks](relay-rescans-log-after-burst.md) |
| 3 | fixed | [A removed user keeps a named lock through a replica that has not heard of it](removed-user-keeps-distant-lock.md) |
| 3 | fixed | [A rename merges away from a trigger](rename-merges-away-from-trigger.md) |
| 3 | fixed | [A renamed table generates a key that it has on another branch](renamed-table-generates-taken-key.md) |
| 3 | open | [`COUNT(1)` cannot be selected twice](repeated-count-is-refused.md) |
| 3 | fixed | [An interrupted restore needs more room than a fresh one](resumed-restore-needs-more-room.md) |
| 3 | fixed | [A restore by root that was killed and run again leaves the data to root](resumed-restore-stays-roots.md) |
| 3 | open | [A rush of scattered updates takes more room on followers than on the primary](rush-inflates-followers.md) |
| 3 | open | [A full replica cannot free a deleted import that scripts lean on](scripts-keep-deleted-import.md) |
| 3 | fixed | [Any second index is called a duplicate](second-index-is-called-duplicate.md) |
| 3 | fixed | [A seed fails once its path has about a million objects](seed-fails-among-a-million-objects.md) |
| 3 | fixed | [A SET that reads data needs the primaries](set-at-follower-needs-primaries.md) |
| 3 | fixed | [A `SET` takes an empty member that it lacks](set-takes-empty-member.md) |
| 3 | open | [Replicas behind a courier load each version of a backlog whole](siblings-load-backlog-whole.md) |
| 3 | fixed | [Relating a tile to an ocean with slanted islands outlasts the timeout](slanted-islands-outlast-timeout.md) |
| 3 | open | [A full voter stays out if a snapshot fits only in place of its old data](snapshot-must-fit-beside-old-data.md) |
| 3 | fixed | [A follower's commit waits for its stalled relay, and holds the turn](stalled-relay-keeps-turn.md) |
| 3 | fixed | [A disk that is always slow counts as hung once a minute](steady-slow-disk-counts-as-hung.md) |
| 3 | fixed | [A stopping node says that it has too many connections](stopping-node-says-too-many-connections.md) |
| 3 | fixed | [Two branches generate one key after one has exchanged the names of two tables](swapped-tables-repeat-keys.md) |
| 3 | open | [`information_schema` gives a `TEXT` a quarter of its length](text-length-is-a-quarter.md) |
| 3 | fixed | [`ST_Transform` refuses a place beside the pole](transform-refuses-polar-station.md) |
| 3 | fixed | [`undo` misses a time that an archive has, just after it has pruned](undo-misses-pruning-archive.md) |
| 3 | fixed | [A row whose virtual column warns can be neither mended nor deleted](upgraded-row-cannot-be-deleted.md) |
| 3 | fixed | [`verify` reports lost data for much damaged garbage](verify-calls-much-garbage-lost.md) |
| 3 | fixed | [`verify --data` fails on a read-only mount](verify-needs-to-write-backup.md) |
| 3 | fixed | [A watched ref that is again as it was does not clash](watch-misses-branch-that-came-and-went.md) |
| 3 | open | [A restarted replica that takes writes refuses `latest` reads until it reaches a primary](writing-replica-refuses-latest-reads.md) |
