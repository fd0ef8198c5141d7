# `promote` says to promote a deposed leader whose log is longer only by uncommitted writes

- **Root:** 2
- **Grade:** 1
- **State:** partly fixed

**Found by** an independent, model-run test of the fixes to promotion and storage, at a88802a.

**How it showed.** It refused the relay that had every confirmed change. Following its advice lost a row and revived a branch. It
came with 52c7a9d.

**Cause.** A voter's position counted all of its Raft log, and only numbers were compared.

**Fix.** The voter is asked whether its log has the candidate's last entry. If not, its writes in doubt do not count. That needs a
confirmed entry, so a candidate that has writes in doubt itself is still compared by numbers. Comparing Raft terms would settle
that.

**Test.** `TestADeposedLeadersUncommittedWritesAreNoReasonToPromoteIt` in `internal/cli/operate`, seen to fail without the fix. It
ends with the expected failure for what is left.

**Cost.** One more plan at such a voter.

**Known issue.** If only voters survive, and each has writes that it never saw committed, `promote` prefers the longer log, which
can be that of a deposed leader. Promote the one whose log has the later term, with `--force`, and keep the other's data.
