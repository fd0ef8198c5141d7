# A mirror whose user has one connection locks itself out

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** The first copy succeeded. After an edit of 2 MB the mirror kept failing with status 429.

**Cause.** It read the feed while its own Dolt stream counted.

**Fix.** A user who is at the limit gets one feed request more, from the host of one of that user's Dolt clients.

**Test.** `TestAMirrorIsOneConnection`, in `internal/model/access`.

**Cost.** Any user can exceed the limit by that one request.
