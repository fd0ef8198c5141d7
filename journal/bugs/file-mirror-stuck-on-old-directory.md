# A `file://` mirror stays on the old directory, and says that it is up to date

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** After a new directory was renamed into place, no change arrived any more.

**Cause.** The directory was opened once.

**Fix.** `Dir.Reload` opens the path again.

**Test.** `TestAFileMirrorReadsWhatItsPathNamesNow` in `internal/dolt/mirror/restores_test.go`. Seen to fail without the fix.

**Cost.** None.
