# Nodes disagree on an old commit for one `gc_interval`

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** After `min_history`, one node answers a read by hash and another gives error 1049.

**Cause.** A node answers from the log that it still has, and each prunes in its own time.

**Fix.** None. Refusing at the floor would narrow it to the time that the floor takes to spread, and take away answers
that are right. Nodes can agree exactly only if the floor is itself an entry of the log, which is a new kind of entry for every
follower and feed. Neither answer is wrong: the rows are the commit's, and the error comes after `min_history`.

**Test.** `TestNodesAgreeOnACommitBelowTheFloor` in `test/operations` shows it.

**Cost.** None.

**Known issue.** For up to a `gc_interval` after `min_history`, one node may still answer for a commit that no ref
reaches, while another says that it is gone. Tag what you need for longer.
