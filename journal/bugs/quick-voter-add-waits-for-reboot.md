# `voter add` just after a start makes the group wait for a reboot that never was

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 34803198. 49fb151c has it too.

**How it showed.** Two voters were added within 2 s of a promoted primary's start. All three then waited without end for a relay that
was lost.

**Cause.** The new voters had no memory of an earlier run, so most of the members seemed to have rebooted.

**Fix.** That of [its twin.](voter-add-ends-copys-wait.md)

**Test.** `TestMembersChangeOnlyOnceTheGroupHasHeardItsFollowers`, seen to fail.

**Cost.** That of its twin.
