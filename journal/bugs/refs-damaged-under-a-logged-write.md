# An only primary cannot go on, or be promoted, if a logged write reads refs that were damaged since

- **Grade:** 2
- **State:** open

**Found by** a reading of the code, while [a related bug](write-to-damaged-refs-wedges-primary.md) was mended.

**How it showed.** A branch was deleted, the node was killed before its store had saved that, and the branch's block of refs was damaged.
`promote --force` then failed with "apply Raft entry 71: the data directory is damaged".

**Cause.** Both a start and a promotion must apply the whole Raft log. By the code, two narrow cases end the same way: damage that arises in a
running node just before an apply, and a write whose rehearsal ends at a conflict that another write removes before the apply.

**Fix.** None was tried. An only voter commits all that it logs, so its log does not show whether a client was told of the write. A promotion
that gave it up would have to name it as lost, with all that builds on it. Promote a follower, or restore a backup.

**Test.** The expected failure `TestAnOnlyPrimaryIsPromotedThoughALoggedWriteReadsRefsThatWereDamagedSince` in `test/operations`.
