# Another host name for the same source pauses the mirror if a branch was created meanwhile

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](recloned-source-deletes-all-branches.md), at 2c07893. No release had it.

**How it showed.** On a cluster whose log had been pruned, the URL in `mirrors` was changed to another name of the same server. The mirror
paused at a new branch, and then all reads got error 1297.

**Cause.** A new URL got the checks of a first copy, for which any new name may be one that was deleted before the log begins.

**Fix.** If the source at the new URL still has the mirror's last state, it is judged like the old one.

**Test.** `TestAnotherURLOfTheSameSourcePausesNothing` in `internal/dolt/mirror/restores_test.go`, seen to fail without the fix. The script
that showed it passes.

**Cost.** The changes that were made during the switch arrive as one, with a gap, unless [the journal leads on](different-urls-pause-mirror.md). If the source has also collected by then, the checks of
a first copy still apply.
