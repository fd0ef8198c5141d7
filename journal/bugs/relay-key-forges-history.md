# Whoever has a relay's key can give its followers a false history

- **Grade:** 1
- **State:** open

**Found by** a reading of the project's own journal, at 49fb151c.

**How it showed.** A follower applies an entry that only its relay has made, users included. That relay can withhold its own `forget`.

**Cause.** Entries and proofs are not signed by the primaries.

**Fix.** None yet, and none was tried. The leader would have to sign the log's running hash and each proof, and followers check that, which
takes a new version of the protocol.

**Test.** The expected failure `TestAFollowerTakesNoEntryThatOnlyItsRelayMade` in `internal/replication/follower`.
