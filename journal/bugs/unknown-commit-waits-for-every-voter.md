# A follower's write that names an unknown commit waits for every voter

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** `TestEachRareOperation`, once, before any release.

**How it showed.** While one voter's links were 3 s late, two writes at followers named a commit by its hash. They got error 1297 after 10 s, though a majority was sound.

**Cause.** The follower lacked the commit, which had probably been collected, and read through. A voter that lacks a chunk asks all other voters. A write at a voter is told
at once that there is no such commit.

**Fix.** A transaction that writes first asks its voter, and takes its word that the commit is gone. A mere read of such a hash still waits.

**Test.** `TestAFollowersWriteOfAnUnknownCommitWaitsForNoSilentVoter` in `test/faults`. Seen to fail without the fix.
