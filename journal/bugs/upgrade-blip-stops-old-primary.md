# In a rolling upgrade, a pause of 5 s takes the last old primary out of service

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](dead-old-voter-blocks-decisions.md), at cffe5d5. No release
had it.

**How it showed.** Two primaries were upgraded, and the third was paused for 5 s. It then refused everything until it
was upgraded.

**Cause.** That fix let any new command pass a silent old voter, and the leader made its first decision by itself.

**Fix.** Only an operator's command passes a voter whose last word was of the old release, until a decision is in the
log.

**Test.** `TestNewCommandsWaitForAVoterOfAnEarlierRelease` in `internal/primary`. The script passes.

**Cost.** While such a voter is dead, a mirror's pause or staleness is recorded only after some command has made a
decision, or the leader has restarted. The mirror changes nothing meanwhile.
