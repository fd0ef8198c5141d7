# Skewed clocks can give a later epoch a lower number

- **Root:** 2
- **Grade:** 2
- **State:** partly fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** Two promotions that know nothing of each other are ordered by their clocks alone.

**Fix.** A new epoch exceeds the one in the node's milestone, every position that the survey met, and the last epoch
that was begun with the same `--dir`, which records it. If the second promotion meets no trace of the first, nothing but
the clock can order them, so that has no fix. Never stopping for an unrelated epoch was weighed, but a replaced primary
would then go on writing.

**Test.** `TestAPromotionFollowsTheLastOneOfItsDirectoryWhateverTheClock` in `test/operations`.
`TestTheLaterOfTwoUnrelatedPromotionsWinsWhateverTheClocks` in `internal/model/reflog` shows what is left.

**Cost.** None.

**Known issue.** If you promote twice, on machines whose clocks differ by more than the time between, and the second
neither has the same `--dir` nor asks a node of the first, it can stop as `contradicted`. Promote it again with `--dir`.
