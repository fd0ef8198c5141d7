# Two damaged voters of three wait for each other, and neither copies afresh

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the core. At 49fb151c both emptied themselves, and the group stopped.

**How it showed.** Each had one rotten bit in its old log. They served on, and stayed damaged.

**Cause.** Each waited for a sound majority without it.

**Fix.** A damaged voter that keeps up counts for one whose name comes first, if that majority also has a sound voter.

**Test.** `TestOfTwoDamagedVotersOfThreeOneCopiesAfreshIfTheThirdIsSound` in `internal/primary/room`.

**Cost.** One more field in a voter's report. While the first copies, the group depends on the second.
