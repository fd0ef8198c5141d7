# A tag and a branch of one protected name at the source stop a mirror, and then all its reads

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of mirrors, at feee727. No release had it.

**How it showed.** With `protect 'm/release/*'`, a Dolt user made a branch and a tag `release/1`. The mirror copied nothing more, and
after `max_staleness` every node refused the database.

**Cause.** [The rule against such a pair](earlier-branch-hides-protected-tag.md) refused the mirror's entry, and the mirror did not
know that rule.

**Fix.** The mirror asks the same rule, and withholds the second of the two.

**Test.** `TestANamesakeOfAProtectedRefHoldsUpNothingElse` in `internal/dolt/mirror/safety_test.go`, seen to fail without the fix. The
script that showed it passes.

**Cost.** None.
