# With its directory deleted, a node confirms writes, and `verify` says "whole"

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's mistakes, at db34dfc.

**How it showed.** The data directory of a running only primary was deleted. 15 s later it confirmed a write, its status
had no problem, and `verify` passed.

**Cause.** Every file stays open. One that has lost its name can still be read, written and synced.

**Fix.** One rule, `disk.CheckNamed`: a name must lead to the file that is open. The Raft log applies it after each sync, and
so before each acknowledgement. The store applies it to its directory before each flush and each change of a name, so it
no longer writes into a directory that has taken the place of its own. All other files, and the manifest's content, are checked
each second and by `verify`. [Files that lose their names](../files-that-lose-their-names.md) has what the node does next, and why.

**Test.** `displaced_test.go` in `test/operations`, with seven ways to lose a file, seen to fail without the fix, and
`TestAnAppendToASegmentThatHasLostItsNameFails` in `internal/primary/wal`.

**Cost.** Two `stat` calls for each sync of the Raft log, and two a second for each file.
