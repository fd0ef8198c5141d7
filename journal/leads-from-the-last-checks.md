# Leads from the last checks

Independent, model-run checks between cb104de and 0f6684d recorded clients' requests under faults, each run once.
None lost a confirmed
write or revived a branch. Their checker shares no code with the project's, and caught all of 15 records that were spoilt on purpose.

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

These were seen or suspected, and have not been reproduced or mended.

- The first copy after a voter has emptied itself failed twice for want of room, and then passed. In six further runs the
  first copy passed. In the one whose files were listed, only a spool of 2 MB was open without a name.
  A voter with 60 MB of data on a disk of 100 MB was seen to report no space for up to a minute before it recovered. That did not
  repeat in 12 runs, though [one way to it](bugs/full-voter-rests-too-long.md) was found by reading.
- `TestAVoterWithNoRoomForASnapshotBesideItsOldDataRecovers` failed once, and its message was lost. It then passed 114 times, most of them on
  crowded cores.
- What signed reports cost on a narrow uplink, or with thousands of followers, is not measured.
