# A voter that was replaced counts towards the half that lets a promotion skip joined replicas

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** A replaced voter ran again. Two real voters were lost, and the third, which lagged, was promoted with
no objection. A confirmed row that a joined replica had was lost.

**Cause.** The plan counted every node whose own log called it a voter, however old that log was.

**Fix.** The log that would win an election in the latest epoch says who the voters are. Half of each membership that
may be in force there must answer, with sound logs of that group. A voter that is behind its milestone does not count.
The demand for `--in-doubt` goes by the same rule.

**Test.** `TestOnlyVotersOfTheLatestGroupVouchForJoinedReplicas`, and the seeded
`TestVotersThatVouchHaveEveryCommittedEntry`, in `internal/cli/operate`.

**Cost.** A primary of an earlier release does not name its voters, and so does not count.
