# An upgraded replica behind a relay of 1252a5d is ready, and its reads fail

- **Root:** 2
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** It had missed a big commit, and its reads got 1297 after 10 s.

**Cause.** 1252a5d lacks the services by which later releases load chunks. Readiness rests on the proof alone, since a
node that lacks one commit still answers for all else.

**Fix.** None in the program, which keeps no code only for old programs. The steps for an upgrade from 1252a5d stop all
writes, and wait for every node, before the first restart.

**Test.** None: it needs the program of 1252a5d.

**Cost.** None.

**Known issue.** In an upgrade from 1252a5d, an upgraded follower that lacks data cannot get it from an old relay, and
fails those reads. Stop writing and run `relaychain wait` before you begin.
