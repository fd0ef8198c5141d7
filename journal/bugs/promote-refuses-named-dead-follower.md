# `promote` says that a dead follower was not asked, though it was named

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [that check](promote-passes-over-joined-replica.md), at d4cd6d1.

**How it showed.** A joined replica was lost with the primaries, and was named by its address. Only `--force` passed.

**Cause.** A node that does not answer cannot give its name, and the roster had no addresses.

**Fix.** The roster keeps each follower's HTTP address, and the plan shows and matches it. One that died before the
leader had committed its address still needs `--force`, and the message says so.

**Test.** `TestADeadFollowerCountsAsAskedIfItsAddressWasNamed` in `internal/cli/operate/survey_test.go`. It fails when
only names are matched.

**Cost.** One more optional field in the roster.
