# A first group on empty volumes

**Problem.** `init` writes each first primary's `data/`, and a container's volume starts empty. In an independent, model-run trial,
three such primaries waited for ever, and their status advised a promotion. That wait is right for a group that has lost its
disks, and from the disks alone the two cases look the same.

| Option | Verdict |
|---|---|
| Empty primaries form a group by themselves, or by a flag in their configuration | Not built. The flag outlasts the first start, so the loss of all volumes would serve an empty database and use positions again |
| A command on each machine, before its first start | Not built. It would end up in an init container, which is that flag again, and it sees no other node |
| One command that asks all nodes, and makes a founder of every primary | Dropped on paper. The group runs once a majority is founded, so the last order races with the first leader. And a founder that was cut off from that election looks unused, while the others may have taken writes and lost them |
| **The same, with a bare majority as founders** | Chosen. The rest join as emptied voters do, with no new code in Raft |

The first election needs every founder's vote, which raises its term on disk. So a founder that is still in the first term proves
that the group never ran, and a second run may finish what an interrupted one began. Founders are made in the order of their names, so
two admins meet at the same one. It takes a repeated order as done, and refuses one with other voters or addresses.

## Signs that the cluster has run

Each refuses by itself, and has a case in `test/operations/bootstrap_test.go`.

| Sign | Outlasts |
|---|---|
| A primary has data, a later term, or damaged data set aside | the loss of the other primaries |
| A primary's milestone, even an unreadable one | the loss of every `data/` |
| A listed follower has data, or takes the connection and does not say | the loss of the primaries' volumes |
| A replica that joined by a token has called a primary. Only a running group issues its certificate | the same, for replicas that no list has |
| `bootstrapped` or `last-epoch` in the admin's directory | the loss of every node |

`bootstrapped` is written just before the last founder. Any later, and a group could run without it. Any sooner, and an interrupted
run would look like a cluster that had lost everything. A lone primary has no such moment in between: if the command dies
between the record and the order, the admin must remove the file, as the refusal says.

**What is left.** With no sign at all, the admin has their way: every volume is lost, no follower is in reach, and the directory has no
record, since it is an older copy or the cluster began from `init`'s data. A follower that returns then stops the new group as
contradicted, and keeps its data.

## Trials

- In 60 rounds with one, three and five primaries, the command was killed at a random moment, with a random half of the primaries.
  The second run finished 28 groups, and found 32 formed. In all 60, each primary then read a row written through every other.
- The image's layout was imitated with mounts and `chroot`: user 65532, a read-only root and configuration, a new `/dev/shm` at each
  start, TLS and a password. Three primaries were ready after 0.96 s, in one run.
- Reading the Dockerfile for that showed that nothing made `/var/lib/relaychain`, so a new named volume would be root's. The image now gives it to its user.
- The unit's sandbox was imitated too: a read-only system, private `/tmp` and `/dev`, no new privileges. A bootstrap, a write, SIGHUP and a restart worked.

No container engine and no systemd ran. So the image was not built, the volume's owner was not seen, and `RestrictAddressFamilies` and `LimitNOFILE` were not tried.
