# An imported password works on after it is changed

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** After `user import` and `user passwd`, the leaked password still got in through each node's own file.

**Cause.** A login tried the cluster's account and then the file's, which knew nothing of the change.

**Fix.** Changing or removing an account records a digest of the hash that ends, if that was the name's first or is in
the primary's file. A file's account with that hash no longer counts. Ignoring every name that the cluster has had was
simpler, but would have taken away the way in for emergencies. A password that was changed before the upgrade left no
record, and must be removed from the files by hand.

**Test.** `TestAnImportedPasswordEndsInEveryFile` in `test/operations/decisions_test.go`. It fails on the program of
9cc68fa.

**Cost.** One ref for each user whose password has ended.
