# A stored formula on a cascading key's column breaks the dump

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** `ALTER TABLE` or a merge brought the two together, and the dump got error 1215.

**Cause.** Only a new key was tested.

**Fix.** Both refuse it now, as MySQL does. To drop the test instead would have left dumps that neither MySQL nor Dolt loads. A table that has both already can still be changed, and its dump still fails.

**Test.** `TestAnAlterIsRefusedWhatANewTableWouldBe` and `TestChangesThatDoNotGoTogetherClash`.

**Cost.** Such a formula must be virtual.
