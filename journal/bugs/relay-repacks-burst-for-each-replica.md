# After a burst, a relay packs it anew for each replica that returns

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19. 62e3f35c has it too.

**How it shows.** After small edits outran a relay's link, returning replicas cost it 27 to 48 times the usual CPU for each entry: 4 to 7 s each, for 5,000 entries.

**Cause.** The bundles came after their entries, so the relay's log has only references to them, and it keeps only 512 shipments. Each replica then gets a copy of its own.

**Fix.** None was tried. The relay would have to keep the fetched bundles with its log.

**Test.** `TestARelayPassesOnTheBundlesThatCameAfterTheirEntries` in `internal/replication/transfer` has the expected failure. It shows the cause, and counts no CPU.
