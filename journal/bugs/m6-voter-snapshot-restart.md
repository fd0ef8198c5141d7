# A voter that is restarted during its snapshot fetches it all again

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run review, at 9cc68fa.

**How it showed.** Most of 120 MB came twice.

**Cause.** The note of a copy's progress named only the commit that was being taken. If that was unfinished, the node
said that it had nothing.

**Fix.** The note also names the copy's whole tips.

**Test.** `TestACopyThatIsKilledInABigCommitKeepsTheCommitsBefore` in `internal/replication/follower`, seen to fail with
the fix taken out. The script that first showed it passes.

**Cost.** None.
