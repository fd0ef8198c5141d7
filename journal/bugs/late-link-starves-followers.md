# One late link to the leader makes a voter's followers refuse all reads

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** model-run reading of the mend of a slow leader, and then a script on real processes, at a88802a. 9cc68fa
did not have it.

**How it showed.** The voter was ready, but its relay got no proof for as long as the link was 400 ms late.

**Cause.** A voter offered no route while Raft's messages went round its link to the leader, and they go round a late
link too. Fetches of chunks left such a link as well.

**Fix.** Only a link that has carried nothing for some seconds counts as cut. Routes and fetches keep to any other.

**Test.** `TestOnlyALinkThatCarriesNothingCountsAsCut` in `internal/primary/consensus/sim_lasting_test.go`. It reads the
new list of cut links, so it cannot run without the fix; the script failed there.

**Cost.** None.
