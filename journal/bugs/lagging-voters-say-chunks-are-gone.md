# Primaries that are catching up tell a read that its chunks are gone

- **Grade:** 3
- **State:** open

**Found by** the [simulator with real voters](../simulating-the-real-primaries.md). It is what [an earlier fix](empty-voter-says-chunks-are-gone.md) left.

**How it shows.** A follower reads through while the only voter with the chunk is down for a moment, and two others run but are behind. The read gets error 1297 at
once. If all three were down, it would wait for up to 10 s, and succeed.

**Cause.** A request names chunks and no position, so a voter cannot tell one that it has yet to get from one that was pruned. It calls a chunk missing once any other voter has, even if a third did not answer.

**Fix.** None yet. A request would have to carry the reader's position, which changes the protocol. Without that, a voter could give no verdict while another is silent or it is not current
itself. But then a read of what was really pruned would take 10 s to fail in each such spell.

**Test.** `TestAReadWaitsForTheOnlyVoterThatHasItsChunks` in `internal/verify/sim` has the expected failure.
