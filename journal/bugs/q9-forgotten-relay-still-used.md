# A replica keeps following a forgotten relay that it lists

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** The link stayed up, and its entries and rules would have been taken.

**Cause.** The name was only left out in choosing a parent.

**Fix.** A follower hangs up on a forgotten upstream, drops its entries, and closes each new connection to it. After a
restart its own refs count too, unless `discover` is off: such a node might never hear of a readmission. Until the
`forget` reaches a follower, a stolen relay key can still give it a false history, since entries are not signed.

**Test.** `TestAReplicaLeavesAForgottenRelayThatItLists` in `test/operations/rights_test.go`. It fails on the program of
9cc68fa.

**Cost.** None.
