# On a slow link a mirror never gets past one big commit

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](q26-paused-leader-hangs-dolt-gc.md), at a1fe782. No release
had it.

**How it showed.** At 1 Mbit/s a commit of 5 MB had not arrived after 170 s, and the mirror grew stale. 9cc68fa took
under a minute.

**Cause.** Each read went as 64 TCP flows. Some starved until they timed out, and one failed piece discarded all the
others.

**Fix.** The pieces under way begin at two. Their number grows while a piece takes under 0.5 s, and is halved when one
takes over 1.5 s or fails. A piece that fails is asked for again by itself.

**Test.** `TestNoMorePiecesAreUnderWayThanTheLinkCarries` in `internal/dolt/mirror`, on a model of the link. The script
passes.

**Cost.** A late link was [taken for a narrow one](late-link-stalls-mirror.md), until that was mended too.
