# Leads from the last checks

Independent, model-run checks between cb104de and 92d561b recorded clients' requests under faults, each run once.
None lost a confirmed
write or revived a branch. Their checker shares no code with the project's, and caught all of 15 records that were spoilt on purpose. That was not
repeated for the runs from 49d003f on.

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
