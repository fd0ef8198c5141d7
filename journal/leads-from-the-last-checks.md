# Leads from the last checks

Independent, model-run checks between cb104de and a2eff72 recorded clients' requests under faults, each run once. None lost a confirmed
write or revived a branch. Their checker shares no code with the project's, and has not been shown to catch planted faults.

| Storm | Commit | Requests | Faults | Violations |
|---|---|--:|--:|---|
| General | cb104de | 29,545 | 107 | none |
| Disks and pruning | a2eff72 | 17,484 | 74 | 2: [an error's number](bugs/full-disk-gives-unknown-error.md) |
| Five voters, and links | a2eff72 | 26,551 | 98 | 1: [a voter's read](bugs/voter-with-majority-reads-behind.md) |
| Promotions and changes of voters | a2eff72 | 29,536 | 84 | none |
| An upgrade from 9cc68fa | cb104de | 6,446 | 8 | none |

These were seen or suspected, and have not been reproduced or mended.

- The first copy after a voter has emptied itself failed twice for want of room, and then passed. In six further runs the
  first copy passed. In the one whose files were listed, only a spool of 2 MB was open without a name.
