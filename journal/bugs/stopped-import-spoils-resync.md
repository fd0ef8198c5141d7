# A replica that was stopped during an import took no copy at its resync

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of relays and replicas, at 49fb151c.

**How it showed.** The import's branch was deleted while the replica was away. Its resync then moved 572 MB in place of
1, and it held 579 MB where its relay held 32.

**Cause.** A node took no copy while it had any saved stage, even an unwanted one.

**Fix.** It first finishes the wanted commits that it has begun, and then takes copies. What else was saved is used if
its commit comes up in a copy.

**Test.** `TestWhatWasSavedOfADeletedImportDoesNotPreventACopy` and `TestACopyLeavesOffABigCommitThatIsMostlyHere` in
`internal/replication/transfer`.

**Cost.** If two imports were saved and both have been built on since, the second is fetched again.
