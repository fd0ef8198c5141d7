# Behind Dolt 2.5.0 or later, a mirror misses deletes and re-creations

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** a model's reading of Dolt 2.9.1, at db34dfc, and shown with Dolt 2.3.0 and zeros that were added from outside.
No Dolt that pads has been run.

**How it showed.** Every entry was a gap. Branches that were deleted and made again kept their incarnation, short-lived ones were
never seen, and a branch that returned at the same commit paused the mirror.

**Cause.** Dolt now writes 4 MiB of zeros after its records. The mirror took the length zero for damage, and fell back to
comparing states.

**Fix.** [A padded journal](../a-padded-journal.md).

**Test.** `TestEveryChangeOfAPaddedJournalReachesTheLastReplicaOnce` in `test/dolt`, and `padding_test.go` in
`internal/dolt/mirror`, whose other tests now run on a padded journal too. None needs Dolt. Seen to fail without the fix.

**Cost.** A change downloads up to 32 KiB of zeros, and a large one takes up to four more reads. The mirror asks for the source's
root every 10 s.
