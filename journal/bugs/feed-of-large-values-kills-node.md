# Consumers of the change feed that meet one large value end the node

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** 30 slow consumers of a row with 60 MB each held their own copies of it.

**Cause.** Only SQL connections waited for room before they loaded a large value, and the feed's bound on pages ended
before the answer was sent.

**Fix.** The room for large values moved to `internal/base/memory`, and a request of the feed holds its part until its
answer is sent. It counts a value three times, for its encoding.
No page is begun while the heap has no room.

**Test.** `TestAStalledConsumerOfALargeValueGivesWay` in `internal/node/httpapi/largevalues_test.go`. It was seen to
fail without the wait for room.

**Cost.** Consumers of large values wait for each other, and get 503 after 10 s. One that reads nothing for 2 s while
another waits is dropped.
