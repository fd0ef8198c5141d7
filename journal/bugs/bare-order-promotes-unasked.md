# `POST /v1/promote` promotes a voter that lacks confirmed writes

- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of the documents' caveats, at 49fb151c.

**How it showed.** A voter that had missed a confirmed write took the bare order, and began an epoch without it.

**Cause.** All objections were the command's.

**Fix.** The node refuses an order that brings no survey, as the command does when it is given nobody to ask: if the
cluster has other nodes, or the data is flawed. `force` overrides that.

**Test.** `TestABareOrderDoesNotPromoteAVoterThatMayLackConfirmedWrites` in `test/operations`, seen to fail without the fix.

**Cost.** A program that sends the order itself must run the command, or add `force`.
