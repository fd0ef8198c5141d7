# An archive takes a relay that does not answer for one that has nothing

- **Grade:** 2
- **State:** fixed

**Found by** a model-run search for failures that are read as absence. It was not seen on real processes.

**How it showed.** After a promotion, an archive with `discover = false` would stop holding the floor, and so lose commits that only one of its upstreams had, if that was silent while another answered.

**Cause.** It asked all its sources at once. That counts a chunk as missing once one has said so.

**Fix.** Each relay that may have more than the primary is also asked by itself, as with `discover` on.

**Test.** `TestAnArchiveDoesNotTakeASilentKeeperForOneThatHasNothing`, in `internal/replication/follower`.

**Cost.** One more question for each such upstream.
