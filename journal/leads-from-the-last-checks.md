# Leads from the last checks

Independent, model-run checks between cb104de and 3db4254 recorded clients' requests under faults, each run once.
None lost a confirmed
write or revived a branch. Their checker shares no code with the project's, and caught all of 15 records that were spoilt on purpose. That was not
repeated for the runs from 49d003f to 92d561b. The later runs' checker caught all of 19.

| Storm | Commit | Requests | Faults | Violations |
|---|---|--:|--:|---|
| General | cb104de | 29,545 | 107 | none |
| Disks and pruning | a2eff72 | 17,484 | 74 | 2: [an error's number](bugs/full-disk-gives-unknown-error.md) |
| Five voters, and links | a2eff72 | 26,551 | 98 | 1: [a voter's read](bugs/voter-with-majority-reads-behind.md) |
| Promotions and changes of voters | a2eff72 | 29,536 | 84 | none |
| An upgrade from 9cc68fa | cb104de | 6,446 | 8 | none |
| Eight, with short histories, a relay 90 s behind, diamonds, cycles and full disks | 41a8bc7, 168a394 | 140,298 | 686 | 7: that error's number; error 1114, as documented; two nodes that restarted behind the late relay and were not ready in 60 s; three answers of 503 from the feed |
| General | e0a7603 | 11,199 | 68 | none |
| Promotions | 2e55413 | 20,909 | 96 | 1: `AS OF` a time was refused without a leader, as it now is |
| Five voters, and huge commits | 623bebb | 18,090 | 71 | 1: [503 from the feed](bugs/filling-node-denies-the-past.md) of a replica that was filling in its log |
| A relay's promotion, with 52 s of load | 0f6684d | 11,310 | 32 | none |
| Ten, with 19 promotions, two upgrades, old relays and power losses | 49d003f | 206,948 | 1,039 | On voters that still ran 9cc68fa, five conditional inserts and some refusals; two nodes that the harness had stranded; one documented refusal of `AS OF` |
| Four, with 66 orderly restarts of a voter while another was away | 2c07893 to b493d60 | 86,000 | 396 | 1: a write landed after its connection was lost, as the promise allows |
| An upgrade from 9cc68fa | the same | 21,000 | | 8 wrong answers and 26 refusals, all by voters that still ran 9cc68fa or under such a leader |
| Two promotions, with 100 s of load | 92d561b | 17,949 | 57 | none |
| 22, with 17 promotions, three upgrades and 40 orderly restarts | adbe729 to 0f8a3da | 318,869 | 1,409 | No loss or wrong answer by the new program. [A refused `AS OF`](bugs/as-of-waits-on-paused-relay.md), and seven more beside a struck voter or relay, which the checker was then made to pass over, as it was some documented refusals |
| Promotions; an upgrade; voters; disks | 361c515 | 52,026 | 238 | none, but for 4 by voters that still ran 9cc68fa |
| Promotions; a relay 90 s behind with absent replicas; pruning | 3db4254 | 40,586 | 204 | none |
| An upgrade from 9cc68fa | 3db4254 | 16,552 | 73 | 4, all before the upgrade had ended |
| Voters | 3db4254 | 8,911 | 60 | 3 answers `AS OF` a time. Three writes were dated 2 s before they landed, while one voter was away and another restarted: [the known issue](bugs/as-of-time-changes-later.md) |
| Disks | 3db4254 | 14,014 | 58 | 2: the feed gave status 500 on a replica whose log had just been damaged |
| Five voters | 3db4254 | 26,607 | 49 | 67, all refusals. The harness forced a promotion that `promote` had refused, so the followers that had more stopped. It then emptied them slowly and from below, and an emptied node whose only upstream has stopped cannot join |

These were seen or suspected, and have not been reproduced or mended.

- The first copy after a voter has emptied itself failed twice for want of room, and then passed. In six further runs the
  first copy passed. In the one whose files were listed, only a spool of 2 MB was open without a name.
  A voter with 60 MB of data on a disk of 100 MB was seen to report no space for up to a minute before it recovered. That did not
  repeat in 12 runs, though [one way to it](bugs/full-voter-rests-too-long.md) was found by reading.
- `TestAVoterWithNoRoomForASnapshotBesideItsOldDataRecovers` failed once, and its message was lost. It then passed 114 times, most of them on
  crowded cores.
- What signed reports cost with thousands of followers is not measured.
- Not run: relays of 9cc68fa that stay through a promotion; a commit that only a joined replica has, at a promotion;
  `OUT` parameters through real drivers.
- Three rare orders under the collations of languages differ from MySQL. `LOCATE` there, and a text against a `TIME`, are now
  [a known bug](bugs/rare-comparisons-of-texts-differ.md). Two windows that are ordered by an `IN` subquery gave error 1105 once.
- Mixed `USE` and `FORCE INDEX` hints are accepted, which MySQL refuses.
- With the leader's disk frozen, `AS OF` a recent time waited 5 s and was then refused by sound nodes. That was seen twice.
- After an upgrade, a mirror of a quiet Dolt server may lack its guard against a collected clone until its next entry. That is from reading.
- `voter add` of a known name with another address exits with 0, but the `voters` setting of each node overrides that address.
- `promote` missed a joined replica that had moved to another address half a second before the primary stopped.
- With one voter dead, a restart of another during `voter add` stalled writes until the first returned, in three tries of four.
- An `ALTER` with 1,000 `ADD ... DEFAULT` clauses took over 6 s. A self-join on a case-insensitive text key took 2.7 s, against 0.2 s in 9cc68fa.
- If an earlier release renamed an index on an expression, a new such index with the old name gets error 1060.
- Of 57,000 generated statements that mix collations, about 4,100 differed from MySQL both before and after the fixes to collations, and only
  samples were read. 108 were right only before. Those that were read are listed bugs, or have a user variable beside a derived `CASE`.
- Not run: `wait` after a real reboot; a power loss while a big commit is being saved in parts; the first `GET_LOCK` on a full disk; deletes that give
  way to a push beside voters of 9cc68fa.

At 3db4254, 309 of the 311 scripts of the known bugs passed. Those of [q32](bugs/q32-push-on-write-loses-delete.md) and
[q49](bugs/q49-savepoint-and-undone-insert.md) still fail.
