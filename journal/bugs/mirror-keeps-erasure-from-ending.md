# A mirror that polls keeps a quiet cluster's deleted packs

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 790b9cba.

**How it showed.** `gc --full` exited with 2 for as long as no write came.

**Cause.** A client that was served the same root again prolonged the first view of it, which holds that moment's files.

**Fix.** An idle session takes the newer view.

**Test.** `TestAPollingClientKeepsOnlyItsLastView` in `internal/dolt/remote`.

A clone's session still keeps its view for ten minutes.
