# `wait` at a deposed leader exits 0 for an old position

- **Root:** 11
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** A leader stalled, the others confirmed a delete, and `wait` at the old leader passed while a replica
still served the branch.

**Cause.** The leader made its picture of the cluster without hearing from a majority, and `wait` took its goal from the
first picture.

**Fix.** The leader asks a majority first. If none answers in 0.7 s, the picture is still given, marked `unconfirmed`,
and `wait` takes no goal from it.

**Test.** `TestWaitTakesNoGoalFromALeaderThatMayBeDeposed` in `internal/cli/operate` and
`TestALeaderWithoutAMajorityDoesNotVouchForItsPicture` in `internal/primary`.

**Cost.** `status` takes one more round trip between the voters. A leader of 9cc68fa does not mark its picture.
