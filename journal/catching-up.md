# Catching up entry by entry

**Problem.** After three days away a replica is 216,000 entries behind, and many of those commits are on branches that have since been
deleted or rewritten. Applying them all hashes and stores chunks that are already dead.

**The rival** (commit 1211d9c) skips them. A node more than 10,000 entries behind takes a snapshot, which fetches only the live chunks
that it lacks, and fills in the entries afterwards without their chunks.

A quiet 32-core machine, loopback, 50 MB, 2,000 branches, 40,000 changes of all kinds; three alternating runs.

| | Entry by entry (kept) | Skipping |
|---|---|---|
| Start to first query, s | 2.18, 1.89, 2.10 | 0.48, 0.53, 0.69 |
| Bytes received | 14.8 MB | 56.6 MB, before the entries |
| The replica's private memory | 47 to 51 MB | 105 to 112 MB |

**Skipping is four times quicker on loopback, and takes four times the bytes.** I had guessed that it would win on both. It fetches the live
chunks whole, on sixteen connections, while the log has them as deltas that are so small that sending the dead ones too is cheaper.
Below about 200 Mbit/s the log is the quicker one.

Entry by entry stays. It is on course for the target of 20 s at 216,000, and it is what makes "every change, once, in order" true of the
node and its change feed at every moment. With skipping, the feed has a gap until the entries are filled in, and a consumer that is
waiting at the old position is told of a resync although no hold ran out.
