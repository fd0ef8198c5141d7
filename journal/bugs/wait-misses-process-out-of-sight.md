# `wait` passes while a cut-off replica serves, after a boot from its image, `forget --undo` or a promotion

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** reasoning in model-run reviews, at adbe729a.

**How it showed.** In tests of the roster, a process that could still answer reads was not among those that `wait` names:

| Before | Cause |
|---|---|
| A second machine booted from an image of the first | The same host, inode and path [counted as a reboot](wait-outlasts-orderly-stop.md) |
| Its name was forgotten, and readmitted | `forget` dropped all that the roster had of it |
| It ran through a promotion, and its name was then started elsewhere | It had only reported to the new group, which so knew no place for it |

**Cause.** Each took the lack of evidence that the process runs for evidence that it has stopped.

**Fix.** Only a goodbye, a successor in its directory on the same boot, or the end of its last proof lets a process go. The roster
keeps a forgotten member's process until that proof has run out. Network addresses and the firmware's ID were weighed for telling a
reboot from an image, but clones may share those too.

**Test.** `TestAProcessThatLostItsNameToAnotherMachineLingers`, `TestAProcessThatWasForgottenLingersOnceItsNameIsReadmitted` and
`TestAProcessThatIsKnownOnlyByItsReportsLingersWhenItIsReplaced` in `internal/replication/roster`, each seen to fail without the fix.

**Cost.** After a follower's machine crashes and boots again, `wait` passes only once its staleness limit and 3 s have gone by since it
was last heard, or since the last election: 33 s by default. So it does after a follower's first crash since a promotion. With a long
`max_staleness_cap`, `forget` and `forget --undo` let all but a name's latest process go. The roster and its command each have an optional field more, which an earlier release drops.
