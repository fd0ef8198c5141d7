# A serializable statement that read all branches ran 64 times while writers waited

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes since 49fb151c. No release had it.

**How it showed.** An autocommit statement of 0.3 s counted `dolt_branches` while a bot wrote to another branch. The writers of its own
branch waited for 14 s, and it then got 1213.

**Cause.** A statement runs again with the turn of its branch, which keeps no other branch still.

**Fix.** A statement that watches a pattern of refs runs a second time, and further times only within half a second of its first clash.

**Test.** `TestALongStatementThatReadsAllBranchesDoesNotKeepItsTurnForRunAfterRun`.

**Cost.** It still gets 1213 if other branches move during each run. 49fb151c committed it, since it did not protect that read.
