# Deleting a branch at the source cluster, and then revoking its grant, pauses the mirror

- **Root:** 4
- **Grade:** 3
- **State:** fixed; the rest is a documented difference

**Found by** an independent, model-run test of [a fresh fix](source-grant-deletes-branches.md), at ee2addfa. No release had it.

**How it showed.** The mirror's user had a grant for each branch. One was deleted and its grant revoked before the mirror looked. It paused.
So it did at any change of the grants while a delete of the default branch was withheld.

**Cause.** After a change of the grants each delete must be in the source's feed. That shows only the refs that its reader may read now. And
a withheld delete lies before the part of the feed that is read.

**Fix.** A delete that the last round withheld too is not judged again. To judge none
[hid a worse fault](hidden-default-pauses-nothing.md).

**What is left.** The source rightly tells a user nothing of a ref that the user may not read. So it answers alike whether the branch was
deleted and then hidden, or only hidden. To tell them apart, its feed would have to show changes by grants that are gone, or say
whether a hidden ref exists. Either takes back a promise about rights. The earlier fix stays, since to delete live branches
on every replica unasked is the worse fault.

**Test.** `TestANewGrantPausesNoMirrorThatWithholdsADelete` in `internal/dolt/mirror/clusters_test.go`, seen to fail without the fix.
`TestADeleteBeforeTheRevokeOfItsGrantNeedsConsent` in `limits_test.go` asserts what is left, which
[the guide](../../docs/guides/dolt.md#how-a-mirror-behaves) states.

**Cost.** A new leader has no last round, so it still pauses if the grants changed during the election while a delete is withheld.
