# A follower's write is "interrupted" when its voter falls out of touch

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, in one of 14 runs of the storm that writes through followers, before any release.

**How it showed.** Three seconds after one voter's disk had filled, an `UPDATE` at a sound replica got error 1317. Nobody had interrupted it, and two voters were sound.

**Cause.** A voter that is out of touch hangs up, so that the follower turns to another. That also cancels the errand under way, whose
refusal could leave before the connection was closed. The follower took it for an answer. The storm's logs do not name the voter that was asked,
but the time fits, and the test below gave the same error.

**Fix.** A voter answers a cancelled errand only if the follower has cancelled it. Otherwise the answer is lost, and the follower settles the write and sends it again.

**Test.** `TestAVoterThatGivesUpAnErrandDoesNotCallItInterrupted` in `internal/replication/uplink`. It is a race: without the fix, 4 of 10 runs failed with 8 links. It now has 32.
