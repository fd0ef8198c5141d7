# Leads about the primary group, promotions and restores

Each was tried in a model-run check, at d7880a28 or just after.

| Lead | What was run | Outcome |
|---|---|---|
| A leader and one asker pass for a majority while the group grows | 400 seeds of the simulation, of which a third may add two voters | No stale read. By reading: a majority without both needs five voters, and the change to five needs one of the two, which then knows of four or of a later term |
| `resetProgress` changes Raft's members outside the log | The same seeds, which have old disks | No fault. By reading, no step makes the quorum smaller |
| A message that panics one voter would end all | 20,000 read answers with random numbers, and as many cut or random read requests, given to simulated voters | No panic. A premise is only compared, and indexes nothing |
| `AS OF` and `seed --at` a time that a restore lost | Restores of three kinds of seed, and a forced promotion | [A bug](bugs/as-of-answers-for-lost-time.md) |
| A served backup refuses its own moment | The same seeds | [A bug](bugs/served-backup-refuses-its-moment.md) |
| Two unrelated promotions both take writes | The argument was read again | [Open](bugs/skewed-promotions-both-write.md) |
| `promote` as root misses the milestone in memory | `TestRootTellsTheRestoredVolumeOfAServiceAccountFromASurvivor` | [Fixed before](bugs/root-promotion-keeps-revoked-token.md) |
| A flipped bit in an archive's manifest | One flip, a start, and `serve --backup` | [A bug](bugs/manifest-rot-loses-archives-past.md) |
| A flipped bit in an archive's index leads to no fresh copy | Flips at four places, each followed by `verify` | No bug: none was needed. `verify` passed, and a deleted branch could be read |
| `undo` from an archive fails with "chunk is missing" | Two seeded runs with archives that were killed, resynced and restored, and 33 undos | Not seen. Six `AS OF` times within four entries before a resync were refused |
| `AUTO_INCREMENT` takes 15 s under `voter lead` | 266 handovers beside 2,903 inserts at three voters | Not seen: none failed, and the slowest took 0.09 s |
| A slow leader makes the others refuse reads | 16 runs with late or narrow links, and one huge entry | [Open](bugs/slow-leader-refuses-reads.md) for the huge entry |
| A straggler's donor has lost the shipment | A narrow link, and a restart of the donor | [A bug](bugs/straggler-without-shipment.md) |
| A late join takes the roster back | `TestALateJoinDoesNotTakeTheNameFromItsSuccessor` and `TestASupersededNodeAnswersOnItsProofUntilItsJoinIsRefused` | No bug. It wins only once the successor has been silent for 3 s, as behind late links. That is needed where the uptime goes back. The successor joins again, and answers meanwhile |
| Full voters refuse writes with no finding | The three cases of `TestFullVotersRefuseWritesAndGoOnDeleting`, twice, on starved cores | Not seen. By reading, both go by the same reports, and the finding lasts 15 s longer |
| A link whose dial takes over 3 s gets no writer's turn | One voter's link to the leader 2 s late each way, and four writers of one row | No bug: it goes by the third voter. None of 977 updates failed, and the slowest took 0.8 s |
| A voter that reaches the leader only by a detour refuses big commits | Five voters with cut links | [A bug](bugs/detoured-voter-refuses-big-commits.md) |
| A cold read or a first `AS OF` fails on links of over 10 s | Not run | It is the stated limit of "Whole data" |
| Stalled disks refuse reads | One voter with a stalled disk | [Open](bugs/stalled-disks-refuse-reads.md) |
| A new replica is promoted before it has filled in its log, while a relay lags behind the start of that | A replica behind a narrow link | [A bug](bugs/new-replicas-promotion-erases-history.md) |
