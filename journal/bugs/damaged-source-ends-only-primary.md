# An only primary exits at every start, though its relay has the damaged chunk

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of damaged voters, at 49fb151c.

**How it showed.** The primary crashed within a second of an update, and one byte was wrong in the chunk that the update built on.

**Cause.** It knew relays only from its route, which is empty until it is current. One failed repair ended it.

**Fix.** It also asks the relays in its roster, and repeats a failed repair for as long as no majority can do without it. The leader records a relay's address at its first report, where that took up to 5 s.

**Test.** `TestAnOnlyPrimaryRepairsWhatItsRaftLogBuildsOnOnceItsRelayIsBack` in `test/operations`.

**Cost.** An only primary that no relay can help now stays up, answers no read, and gives the reason in its status. It used to exit with that reason.
