# A killed commit hides itself from the next writer

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** Forty tellers each locked a seat and booked it, and one `COMMIT` was killed but landed. In one round of 60 the
seat had two bookings. Now none of 3,529 has.

**Cause.** The queue dropped a commit whose outcome was unknown from its list, while the next writer still built on it. So nobody
checked that commit.

**Fix.** A draft builds on a queued commit only if the list leads from its view's head to that one, and else tries again
(`chainFrom` in `sql/vcs/queue.go`).

**Test.** `TestACommitThatWasGivenUpHidesNoRival`.

**Cost.** One more look at a ref in the turn.
