# What is left to try

A model-run reading, apart from their authors, of the arguments and expected failures of the known issues, last at `cc5775d1`. The cures that it suggests were
not built. A test asserts the right behaviour unless its line says otherwise.

## The argument fails, or covers only a part

- lone-clock-misleads-undo: holds for a node that has heard no other since its clock went wrong. Ending the doubt at a `forget` is a choice, which cures a refusal.
- older-formula-differs-from-query: two real attempts, and it holds for stored rows. Formulas of floats are shown as what they compute. The same is untried for the rest: a `CASE` of texts might be shown with `LIKE`, which also goes letter by letter.
- parallel-dump-still-torn: holds on the lock's node. For a cut-off worker it is a choice: a refusal was built, and taken back since it stopped all consistent snapshots in an outage.
- archive-waits-for-its-own-follower: a real partial fix, and an attempt that lost history. A route that says what log each relay has is untried.
- dump-program-by-pid: a real partial fix, but no proof. A roll call for each worker is untried.
- older-view-rebinds: a real partial fix, but no proof. Binding a view's names by the commit that made it is untried.
- delete-on-write-passes-as-by-hand: holds for Dolt before 2.0. After a cut connection, a refusal would cost only a rerun, and is untried.
- q50: holds only for old stored formulas, with a real attempt. Rounding in queries, while old formulas are shown in a spelling of what they compute, is untried. The tested 1/3*3 has no table. The manual of 49fb151c promises 1.0000, so that would break programs which follow it.
- own-descending-index-is-ascending: holds for Dolt's own fields, with a real attempt. A note in a comment is untried.
- q46: holds for Dolt's format, and a mark was tried on Dolt. Refusing `JSON_TYPE` on doubtful stored values is declined for cost.

## No claim that a fix is impossible

- unmarked-revert-tells-too-little: a real partial fix. Reading the past of every unmarked revert of a write is untried.
- cold-read-outlasts-full-link: two real attempts at a courier's lag failed. Filling a returned relay from its region is untried, and the storm's slow reads were not traced. The test counts copies, so it could pass while reads still time out.
- rarest-spellings-differ, column-copied-twice-clashes, lossless-retyping-refuses-edits and reverted-rebuild-clashes-needlessly: no fix was tried.
- voter-lags-in-storm-at-size: two partial fixes. A voter drops the entries that come while one write takes over 2 s. Keeping them, or applying committed entries before they are on its own disk, is untried.
- null-column-copied-then-renamed-loses-value and mysqldump-refuses-all-databases: no fix was tried.

## The argument holds

- rolled-back-voters-reuse-position: holds, given that a plain restart must serve without its followers. Only a wait at each start would help, and only where a follower is known.
- dolt-drop-add-merges-silently: holds, since the commits have equal hashes.
- raw-shapes-stay-mirrored: holds, since the rows have equal bytes. Its test asks for the refusal of a sound row, and would take any error for a cure.
- crash-while-one-down: holds for a reboot and for a restarted witness, after real partial fixes.
- reboot-waits-for-relays: holds. Its test can pass only if old disks take writes again.
- reboot-witnesses-lag: holds, given that an ordinary power loss must need no operator. Three rules were built.
- wait-misses-unproven-replica, skewed-promotions-stop-newer and forced-token-hides-joined-replicas: each holds for what a partial fix has left.
- q34: holds, and was shown with Dolt's own files.
- forced-branch-keeps-replica-full: holds, and two real attempts lost data.
- q28: holds by arithmetic, with a real attempt. It needs no expected failure.

## Leads without a script

These come from independent, model-run tests of the fixes.

- Each revert of a revert doubles the backslashes in its message, and the 23rd in a row is refused for its 16 MiB. That is no bug: Dolt 2.3.0 gives the same lengths, as far as the twelfth that was compared.
- Equal tables without a key clash if their migration both deleted and edited rows.
- A slow clock that is slewed right moves the boot clock too, so a lone primary may take its doubt back. That was only read.
- A promotion drops a source of the old log that gives nothing for 5 s. That was only read.
- Generators of random histories still flag some merges as wrong: 7 of 2,260 in one, and more in histories that Dolt or 49fb151c wrote. Few were read, and the model is at fault in some. One, with nested reverts of ranges by Dolt, was refused at 55d2a0c8.
- A merge across four of Dolt's reverts of an empty column's drop takes 0.8 s on a long history, where it took under 0.05 s. Each reads the past again.
- `TestLossyStorm` broke "available" once in nine runs, on overloaded cores. Two followers waited 10 s for a new leader's chunks. Three runs of the same schedule on free cores passed.
- An only primary with old damage in its log exits at `gc --full`, or when a new node copies that log. 49fb151c does so too.
- A promotion with little room keeps the oldest deleted commits, and does not say that it drops the newest.
- `dolt clone --single-branch` from a served directory that was still filling in fails if any other branch lacks its commit.
- `verify --data` cannot check a backup on a read-only mount. That was seen once.
- A follower whose only upstream is a full voter holds the floor, so that voter's copy does not fit. Both were still stale after 75 s.
- In a latin1 database, a `LOAD DATA` that compares a field with a session's variable gets error 1267. MySQL and 49fb151c take it.
