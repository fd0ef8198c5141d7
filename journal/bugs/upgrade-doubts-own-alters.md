# The ALTERs and reverts of 49fb151c count as Dolt's hidden drops

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [dolts-transaction-commit-is-trusted](dolts-transaction-commit-is-trusted.md). No release had it.

**How it showed.** An edit clashed with that release's revert of an `UPDATE` that had cleared the column, or with an `ALTER`. `--ours` left the edit out.

**Cause.** Those commits have no mark, like Dolt's. A revert was searched backwards, and so showed the emptying that it undid.

**Fix.** An unmarked revert is searched only if its parent is unmarked too, which no plain write of 49fb151c is. The ALTERs showed
[a false sign](dolt-edit-doubts-untouched-column.md), which is gone.

**Test.** `TestAnUnmarkedRevertOfAPlainWriteThatClearedAColumnIsNotDoubted`, and the script that showed it.

**Cost.** A merge across such an `ALTER` still compares the table with its earlier version: the test measured 0.26 to 0.6 s for a million rows.
[Dolt's revert on top of a commit made here](unmarked-revert-tells-too-little.md) is not searched.
