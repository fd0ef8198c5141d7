# Skewed clocks can give a later epoch a lower number

- **Root:** 2
- **Grade:** 2
- **State:** open

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** Two promotions that know nothing of each other are ordered by their clocks alone.

**Fix.** A new epoch now also exceeds the one in the node's milestone, and every position that the survey met. If the
second promotion meets no trace of the first, nothing but the clock can order them. Never stopping for an unrelated
epoch was weighed, but a replaced primary would then go on writing.

**Test.** `TestTheLaterOfTwoUnrelatedPromotionsWinsWhateverTheClocks` in `internal/model/reflog` shows it.

**Cost.** None.

**Known issue.** If you promote twice, on machines whose clocks differ by more than the time between, and the second
asks no node of the first, it can stop as `contradicted`. Promote it again with `--dir`.
