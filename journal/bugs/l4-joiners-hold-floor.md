# Empty replicas that start one after another hold the floor at zero

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run review, at 9cc68fa.

**How it showed.** The floor stood still for as long as copies overlapped.

**Cause.** A snapshot opens its gap before it moves the head, so the fill pinned position 0.

**Fix.** The fill pins the position of the gap that it lists.

**Test.** The script that first showed it passes. No Go test: the order of the two steps inside the store cannot be
forced from the follower's tests.

**Cost.** None.
