# `mirror` fails if Dolt collects while it runs

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of a repeated `mirror --follow`.

**How it showed.** With a collection every three seconds, 6 of 91 commands exited with 1, with "HTTP status 404" or "the source's
journal was replaced". First copies were hit too. Nothing was changed or lost.

**Cause.** A collection replaces the files whose places the command has asked for, and may drop the root that it is copying. The
leader's mirror just begins another round, but a command ended at its first failure.

**Fix.** A command goes on after such a failure, up to five times, from what it has downloaded.

**Test.** `TestACommandOutlastsACollectionAtAnyOfItsRequests` in `internal/dolt/mirror`, seen to fail without the fix.

**Cost.** A source that is damaged is asked six times before the command fails.
