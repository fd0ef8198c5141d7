# A link that was often too narrow is avoided for up to a minute after its cure

- **Grade:** 3
- **State:** open

**Found by** the developers, who listed it among the known issues without a test.

**How it shows.** Shipments stay on the listed tree after a short cut has failed several times. A replica stays away from a relay whose link was several times too narrow for a backlog or a job.

**Cause.** The pause doubles with each failure, since [only a load shows a link's rate](../a-short-cut-in-doubt.md), and each trial costs lag. A relay that is slow by itself
[says when it has recovered](../one-rule-for-slow-nodes.md), and is not concerned. A link cannot.

**Fix.** None was tried.

**Test.** The expected failures `TestAParentIsTakenBackSoonAfterItOftenFailedAJob` and `TestShipmentsAreBackOnAShortCutSoonAfterItWasOftenTooNarrow`.
