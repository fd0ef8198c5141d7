# An upgraded replica behind a relay of 1252a5d is ready, and its reads fail

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** It had missed a big commit, and its reads got 1297 after 10 s.

**Cause.** 1252a5d lacks the services by which later releases load chunks. Readiness rests on the proof alone, since a
node that lacks one commit still answers for all else.

**Fix.** A node notes which of its peers say that they lack a service. While it lacks data and no source has the service
that loads chunks, its state is `copying`, `/readyz` fails, and its status says to upgrade the upstreams. It still
cannot get the data from 1252a5d, since the program keeps no old protocol.

**Test.** `TestANodeIsNotReadyWhileNoUpstreamCanGiveWhatItLacks` in `internal/replication/follower`. The script that
first showed it passes.

**Cost.** None.
