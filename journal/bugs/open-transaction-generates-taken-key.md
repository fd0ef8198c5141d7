# An open transaction generates a key that another branch has been given meanwhile

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** Keys 6 and 7 were confirmed on a branch through another primary. A transaction that was open then
generated 6 on `main`, and the merge was refused.

**Cause.** A draw looked at the branches at the transaction's position.

**Fix.** It looks at all that its voter has applied.

**Test.** `TestAnOpenTransactionPassesOverKeysThatAnotherNodeHasStoredSince`.

**Cost.** None. A draw does not wait for a key that is still on its way to that voter. That would cost each insert a
round of the group, and a key that is stored between the draw and the commit is missed in any case.
