# One dead voter of 9cc68fa blocks `forget`, `token` and `mirror` after an upgrade

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a model's reading of the code, at b8a9ce9, and then shown on an upgraded cluster.

**How it showed.** Two of three voters were upgraded, and the third died. Each command said "upgrade primary-3 first",
for as long as the asked voter ran.

**Cause.** A voter's last word on its release counted for ever.

**Fix.** For an operator's command it counts for 3 s, like the rest of its report. A voter that is out of touch is then treated like one that was
never heard: if it returns with the old release, it waits at the first new command until it is upgraded.

**Test.** `TestNewCommandsWaitForAVoterOfAnEarlierRelease` in `internal/primary`. Seen to fail without the fix.

**Cost.** An old voter that is silent during such a command serves nothing until it is upgraded.
