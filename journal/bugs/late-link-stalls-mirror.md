# Over a late link a mirror never gets past a commit of 8 MB

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7. No release had it.

**How it showed.** With a round trip of 1.6 s, a commit of 10 MB had not arrived after 400 s, and the database was
refused. 9cc68fa took 14 s.

**Cause.** The [window of pieces](mirror-pieces-choke-slow-link.md) took the link's delay for a queue, and fell to one
piece. The read of the journal had two minutes in all, and was then discarded.

**Fix.** Four times the shortest wait for an answer does not count towards a piece's time. A download has no limit but a
minute of standing still. Timing only the body of a piece was weighed and left out: behind a deep queue each body is
quick, however many wait.

**Test.** `TestALateLinkIsNotTakenForANarrowOne` and `TestADownloadTakesAsLongAsItsLinkNeeds` in `internal/dolt/mirror`.
The script that showed it passes.

**Cost.** A link that becomes much later than it was keeps a small window until the mirror connects again.
