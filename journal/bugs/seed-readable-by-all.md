# A backup in a directory that exists can be read by every account on the machine

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** After `mkdir` and `seed`, the directory was 0755 and each file 0644.

**Cause.** Files relied on the directory's mode, which was set only if the store made the directory.

**Fix.** Files are made without rights for others, a file loses them when it is linked, and locking a data directory
takes them from the directory.

**Test.** `TestOtherAccountsCannotReadABackup` in `test/operations/rights_test.go`. It fails on the program of 9cc68fa.

**Cost.** A backup agent needs the node's account or its group.
