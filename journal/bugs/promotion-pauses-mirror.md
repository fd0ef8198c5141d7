# A mirror takes a promotion's own deletes for a restore of its source, and pauses

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of promotions, at 49d003f.

**How it showed.** A relay had the entry of a mirror's first copy but not its chunks, and was promoted. The mirror paused, since it
"would bring back the deleted branch 'main'", and the database stayed absent.

**Cause.** The promotion deleted the refs and the cursor. Without a cursor the mirror judges by the log, where those deletes looked like
the source's.

**Fix.** A promotion's delete counts as taking back the ref's creation, unless the log has an earlier delete of that name.

**Test.** `TestAMirrorCopiesAgainWhatAPromotionOfItsOwnClusterLost` in `internal/dolt/mirror/restores_test.go`, seen to fail without the
fix. The script that showed it passes.

**Cost.** None.
