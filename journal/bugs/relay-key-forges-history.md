# Whoever has a relay's key can give its followers a false history

- **Grade:** 1
- **State:** fixed

**Found by** a reading of the project's own journal, at 49fb151c.

**How it showed.** A follower applied an entry that only its relay had made, users included. That relay could withhold its own `forget`.

**Cause.** Entries, snapshots, proofs and rules were not signed by the primaries.

**Fix.** [They now are,](../signing-the-log.md) and so are the answers to joins and other calls. A follower leaves a relay that sends anything else.

**Test.** `TestAFollowerTakesNoEntryThatOnlyItsRelayMade` and the others in `internal/replication/follower/forgery_test.go`,
`TestARelaysSnapshotMustBeWhatThePrimariesAttest`, and the seeded `TestEveryRelayedAskIsCoveredByALaterClaim`.

**Cost.** Version 3 of the protocol, so writes pause during the upgrade. Each entry and proof has 64 more bytes; offers make up for theirs by shorter keys. A signature takes 20 µs to make and
48 µs to check. A snapshot from a relay needs a call to a voter, which hashes all refs.
With eight nodes on three busy cores, a replica caught up with 20,000 one-row commits in 5.1 s, against 2.7 s at 49fb151c.
