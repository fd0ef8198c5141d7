# A milestone in memory

[The milestone on disk](a-milestone-outside-the-data.md) goes back with the rest if a volume or a machine is restored, and by default it lies in
the same folder as `data/`. The group then [took writes at used positions](bugs/q4-old-disk-takes-writes.md), unless a follower reported within 2 s.

Waiting for followers at every cold start would close that, and would stop every restart and upgrade of the primaries while the relays are
away. So the question was how to tell a restart of processes from a restore. The options were weighed by reading.

| Evidence | Why it was or was not taken |
|---|---|
| The boot's ID, in the file on disk | It shows a reboot, but a folder or a volume can be put back within one boot |
| The inode and the birth time of that file | They show a copy, but not the snapshot of a filesystem |
| The kernel's keyring | Docker's default filter forbids it |
| A file in `/run` | Only root may write there. A unit needs two more settings, and a test or `up` another place, so a node would look in different places by how it was started, and could take an old record for the latest |
| **A file in `/dev/shm`** | Taken. Every user and every container has it. It is shared, so a file of another user, or a link, counts as no record, which only makes the voter more careful |

A record is named by the path of the configuration. A starting primary removes those whose configuration is gone.
`up` removes its cluster's when it begins, so that an old copy of the whole folder resumes. It first did so when it ended, and a primary that was
then started by hand waited for its relays as after a reboot.

## The rules, and the case behind each

| Rule | Without it |
|---|---|
| The memory is written before each write is confirmed, by one `pwrite` | A copy from the last second before a kill would pass, as it did |
| It is written only by a voter that had one, or once the wait is over | Restarting a waiting process would give it a memory of its old disk |
| Half of the voters must have one, and not just any | A voter whose process was down for a week remembers nothing of that week |
| A voter needs none at its first start, which a file among the Raft log's marks | A promoted node would wait for relays that still list the lost primaries. So would upgraded primaries, for relays that cannot speak to them yet |
| The witnesses are the relays, or else the listed replicas, and over half must report | Waiting for all would let one dead node stop the cluster, and a joined replica may be gone without notice |
| The 2 s stay, even with a memory | They cover a group with only joined replicas, and the first start |

A majority of the relays is evidence and no proof: they may all have lagged, or gone back too. The one that has more still stops the group when it comes.

## Corner cases

### The milestones, and the wait after a cold start

A voter also records the last Raft entry that it has applied and saved in `relaychain.toml.reached`, beside its configuration and
outside its data directory: every second, when the members change, and when it stops. It helps nobody to lead who lacks
that entry. So old copies of the data directories are noticed even on all voters at once, or on a lone one. If the voter
may not write beside its configuration, the file goes beside the data directory, as `data.reached`. If it may write in
neither place, it does not start. A file that fails its checksum counts as lost. It also names the joined replicas that serve without
proof, so that `wait` counts them after a restore.

That file goes back too if its volume is rolled back. So the voter also keeps the last entry that it applied in the machine's memory, in
`/dev/shm`, before it confirms each write. Only a reboot ends that, and then only a follower can show an old disk. A group
that starts from cold therefore holds back reads, writes, proofs and changes of its members:

| Voters that have their memory | The group waits until |
|---|---|
| half or more; or it is the first start after `init`, `promote` or an upgrade from a release that kept none | every follower has reported, for at most 2 s. If it knows none, it waits that long for a first one, except at the cluster's first start |
| fewer | the same, and also until over half of the relays have, or without relays of the listed replicas. In a cluster with either, so must one follower that the roster shows as in touch and current, if it shows any. None below a relay that has stopped counts so, and a joined replica only once it has outlasted all listed ones by 3 s. If most voters' files are copies too, every follower must have, and at least one. That has no time limit, but [an admin can vouch](../docs/guides/runbook.md#the-primaries-wait-after-a-reboot) for the disks |
