# `promote` takes a running node for dead if `--survivor` has its peer or SQL port

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** With the peer ports of two working voters as `--survivor`, a stale third was promoted with no
`--force`, and without a confirmed row.

**Cause.** Every failure that might pass later counted as a dead node.

**Fix.** A node counts as down only if nothing takes the connection, or if it stays silent. Any other failure means that
it may be running, as does a host name that was typed and is unknown. The help names the port. A wrong port at which
nothing listens still looks like a dead node, and the plan lists it as one.

**Test.** `TestOnlyANodeThatIsSilentCountsAsDown` in `internal/cli/operate/survey_test.go`. Seen to fail without the
fix.

**Cost.** A dead node behind a proxy that takes connections must be left out of `--survivor`, or needs `--force`.
