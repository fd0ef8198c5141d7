# `seed /var/tmp/x` succeeds under systemd, and there is no backup

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's procedures, at 62e3f35c. It was shown with mounts, not under systemd.

**How it showed.** `seed` exited with 0 and named `/var/tmp/friday`. No such directory existed, and the copy went when the unit stopped.

**Cause.** The command hands the node a path, and reported it without looking. `PrivateTmp=true` gives the node its own `/tmp` and `/var/tmp`.
A container, a chroot or another machine does the same to any path.

**Fix.** The command first asks `/v1/locate` where the path leads the node: the longest part of it that exists, with its device and inode, and the
machine's boot ID. Unless that is what it finds itself, and the directory is empty, it fails, and the node has written nothing. Afterwards it reads
the copy's manifest, which must have the position and chain that the node reported. If the directory is closed to its account, it compares the
inode again. `--unseen` asks for the node's own path, and says that the copy was not seen.

The only other command that hands a node a path is `mirror file://`. It refuses a relative path that leads the primary elsewhere, and an
absolute one that does so although it exists here and the primary is on this machine. Any other is the primary's, as the manual says.

| Not chosen | Why |
|---|---|
| Remove `PrivateTmp` from the unit | leaves containers, and every installed unit |
| Look only afterwards, and have the node remove a stray copy | writes all the data first, needs a request that deletes, and leaves the copy if the command dies |
| A marker file written by the command | the operator's account often may not write there, and a directory made by root shuts the node out |
| Download the copy when the views differ | a command that was meant for the node's disk would fill a laptop's |

**Test.** `TestASeedIsWhereTheCommandSeesItOrNowhere` and `TestMirrorCopiesNoOtherRemoteOfTheSameName` in `test/operations`, seen to fail without
the fix. `paths_test.go` in `internal/cli/operate` has another machine, and a node of an earlier release.

**Cost.** A `seed` into a directory from another machine needs `--unseen`, also on a shared network file system. A node of an earlier release
cannot be asked first: the command then fails afterwards, and says that the copy must be removed.
