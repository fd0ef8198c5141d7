# At 1 Mbit/s a mirror of another cluster never gets past one big commit

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7. 9cc68fa has it too.

**How it showed.** After 500 s the link had carried a commit of 25 MB two and a half times, and no more chunks had been
taken.

**Cause.** Sixteen downloads of 2 MiB shared the link, and each had two minutes for its whole body. They all ran out
together, and began again.

**Fix.** A download fails only once it has stood still for a minute.

**Test.** `TestADownloadTakesAsLongAsItsLinkNeeds` and `TestADownloadThatStandsStillFails` in `internal/dolt/mirror`.
The script that showed it passes.

**Cost.** None.
