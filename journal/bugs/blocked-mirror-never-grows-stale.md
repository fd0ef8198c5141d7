# A mirror that is blocked behind a big commit never grows stale

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7.

**How it showed.** Dolt wrote 10 MB and then deleted a branch that the cluster protects. The mirror changed between
following and failing seven times a second, downloaded 2.2 GiB in 30 s, and went on serving branches that were deleted
later.

**Cause.** After a failure the replay begins again at the cursor. Its first round read only chunks, succeeded, and so
ended the failure.

**Fix.** A failure lasts until a round changes a ref, or shows the mirror equal to its source at a later time.

**Test.** A case of `TestAMirrorIsStaleWhileItsSourceIsOfNoUse` in `internal/dolt/mirror`. The script that showed it
passes.

**Cost.** At first it made [two short cuts count as one long failure](two-blips-make-copying-mirror-stale.md).
