# Trusting disks

**Problem.** In an independent, model-run test, three voters lost power and two came back. No write passed until the third did, and after 30 s every
replica refused reads. Four of five did no better, though the known issues said "Run five". A rebooted voter has the bytes of one whose whole machine was
put back, so it waits for every other voter, and then the group waits for most relays.

| Option | Verdict |
|---|---|
| Tell a reboot from a restore | [Nothing can](a-farewell.md) |
| Trust every disk, as Raft does | Loses confirmed writes when a snapshot is put back. Not as a default |
| Make a silent third voter a learner | Only moves the stop: if one of the two then dies and the third returns, a majority is stuck. No help after a power cut. Not built |
| **A setting that vouches after 10 s** | Chosen, and off by default. Only the snapshot of a whole disk or machine gets past it |

## What the setting does

| Wait | Ends 10 s after the start, unless |
|---|---|
| For the other voters | this voter's disk is blank, behind its milestone or a copy. The setting speaks for no other voter's disk |
| For followers | some majority has only copies. Followers first get their usual 2 s with a leader, and one that has more stops the group |

Both waits count from the start. Counted one after the other they would take 20 s.

A voter [may apply ahead of its disk](confirming-at-the-majority.md), so "behind its milestone" goes by what its disk had. Otherwise a slow disk and a
crash would have made it look restored, and neither the setting nor an admin could have gone on.

## One command

`voter vouch` used to act on one voter, and to fail there with "give it to each other primary". A voter that had kept running said only that it had no majority. Now
each names the command with its address, and passes the word on. The word names the runs that have asked that voter, so it cannot reach a later start.

## Measured

Real processes, 20 writes a second; all voters lose power, and the former leader stays down. One run each.

| Voters that return | p99 to the last replica |
|---|--:|
| 2 of 3, without the setting | no write until the third is back |
| 2 of 3 | 10.8 s |
| 4 of 5 | 11.2 s |

The tests are in `internal/primary/vouch_test.go`. Those of a copy need a filesystem with times of birth, and so does the rule.
