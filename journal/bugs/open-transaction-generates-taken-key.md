# An open transaction generates a key that another branch has been given meanwhile

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** Keys 6 and 7 were confirmed on a branch through another primary. A transaction that was open then
generated 6 on `main`, and the merge was refused.

**Cause.** A draw looked at the branches at the transaction's position.

**Fix.** In part. It looks at all that its voter has applied. It misses a key that was confirmed after the transaction began, and is still on
its way to that voter. The outcome is that of the transaction having run first.

**Test.** `TestAnOpenTransactionPassesOverKeysThatAnotherNodeHasStoredSince`, and the expected failure
`TestAnOpenTransactionPassesOverKeysThatHaveYetToReachItsVoter`.

**Cost.** None.

**Weighed.** A read barrier before each draw would close it. But each insert of a transaction would then cost a round of the group, so at a distant
voter a thousand of them would take over a minute, and each could fail in an election. That seemed the worse fault, and was not built.
A check at the commit would refuse a sound write for
the sake of a merge that may never be made.
