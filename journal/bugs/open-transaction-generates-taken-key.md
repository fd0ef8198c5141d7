# An open transaction generates a key that another branch has been given meanwhile

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** Keys 6 and 7 were confirmed on a branch through another primary. A transaction that was open then
generated 6 on `main`, and the merge was refused.

**Cause.** A draw looked at the branches at the transaction's position.

**Fix.** It looks at all that its voter has applied. In a transaction that an earlier statement began, the voter first catches up
(`Tx.viewForDraw`), so it has every key that was confirmed before the statement.

**Test.** `TestAnOpenTransactionPassesOverKeysThatAnotherNodeHasStoredSince` and
`TestAnOpenTransactionPassesOverKeysThatHaveYetToReachItsVoter`, which was seen to fail.

**Cost.** Each statement of an open transaction that generates keys takes a round of the group, and waits out an election. At a distant voter,
put many rows in one `INSERT`.
