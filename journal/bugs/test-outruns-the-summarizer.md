# The tests of summaries do not wait for the summarizer

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test on busy cores. No release had it.

**How it showed.** `TestUnrelatedCommitsDoNotAddToTheCostOfACommit` failed in each of eight processes that shared five cores: a commit made 69 reads, where 15 are allowed.

**Cause.** The tests took a wait for the next window to mean that the last one was summarized. Since one goroutine reads the log for all
summarizers, it means only that this one has read it. So the tests of clashes could also pass without the last summaries.

**Fix.** `catchUp` in `internal/sql/server/summaries_test.go` also waits until the summarizer has released its view of the last window. No limit changed.

**Test.** The same tests then passed 20 times of 20, in ten processes on those cores.

**Cost.** None.
