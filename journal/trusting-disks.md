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

## Corner cases

These add to [the runbook](../docs/guides/runbook.md).

If most primaries' machines or containers have restarted, the group cannot know that their disks were not rolled back. It
answers nobody until over half of the relays have reported, or without relays, over half of the listed replicas. In a cluster with
either, if any follower was in touch and current before the restart, one such must report too. If the primaries'
data directories were copied meanwhile, as in a move or a restore, it waits for every follower, or if it knows none, for a first. The status
says `unvouched`, and names those that are missing. A follower that has more than the primaries stops them.

A rebooted primary also waits for every other primary, unless those have a leader.

`trust_disks = true` on all primaries gives that word by itself, 10 s after a start. It never does so for a disk that is blank, a copy or known to be
old, nor against a follower that has more. **The snapshot of a whole disk or machine passes, and can then lose confirmed writes,** so set it only if you never restore a primary so.

Always `promote` after you have restored the primaries' machines, since some restores leave no trace: a machine that comes
back with its memory, a copy from before the first start, or the snapshot of a disk that is from before the first listed
follower or has as much as most relays. The group then takes writes until a follower that has more reaches it.
