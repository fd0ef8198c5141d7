# A value that its type cannot hold reaches a branch, if a tag is pushed first

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of clones and pushes, at 49fb151c.

**How it showed.** After `dolt push origin v1`, a push of main put -15 into a DECIMAL UNSIGNED.

**Cause.** Tags were not tested, and any commit that the cluster had was taken on trust.

**Fix.** Tags are tested like branches. A ref that moves is tested against its own old target, whatever else the cluster
has.

**Test.** `TestNoOrderOfPushesBringsAMisfitOntoABranch` in `internal/sql/server/pushedchecks_test.go`.

**Cost.** A push that merges such old values into a branch without them is refused too.
