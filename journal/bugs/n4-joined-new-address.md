# A joined replica cannot come back at another address

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** With its directory kept, as a pod has, it ignored `--host` and exited.

**Cause.** `join` ignored all options once the directory had a replica.

**Fix.** It takes up a new host and ports, and finds its address again if the old one is no longer the machine's.

**Test.** `TestAJoinedReplicaStartsAgainAtAnotherAddress` in `test/operations`. It fails on the program of 9cc68fa.

**Cost.** None.
