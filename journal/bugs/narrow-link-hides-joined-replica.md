# A narrow link between voters hides a joined replica from `wait`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the primary group, as a lead, at 34803198.

**How it showed.** Each of five voters had a link of 300 to 700 bytes a second. A joined replica followed one whose link to the leader was such. With a `max_staleness` of
3 s, it answered reads for up to 10 s while the leader neither listed it nor had it among those that linger, which are all that `wait` counts.

**Cause.** Barriers go round a slow link, so the replica got proofs. Its reports kept to the link, which dropped them, but carried enough not to count as cut.

**Fix.** While a voter has a detour to the leader, it sends reports that way too. The voter in between passes them on once, and the leader ignores a copy.

**Test.** `TestReportsTakeTheDetourToTheLeader` in `internal/primary`, seen to fail without the fix.

**Cost.** One more kind of frame between voters, and a second copy of the reports while there is a detour.
