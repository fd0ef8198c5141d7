# A transaction at a distant voter

**Problem.** With voters 80 ms apart, `BEGIN`, `UPDATE`, `COMMIT` at one that does not lead takes 247 ms. The target for a write there is 170. A lone autocommit
statement meets it with 166. **For transactions, and for any write while others write, it is given up.**

| ms | `BEGIN`: to the leader and back | `COMMIT`: to the leader | The leader's round | The commit comes back | Work and the sync | All |
|---|--:|--:|--:|--:|--:|--:|
| | 81 | 40 | 80 | 40 | 6 | 247 |

The roofline is 160 while the leader must know of a commit before anyone is told, and that leaves nothing for learning that the view is current.

## The designs

| Design | |
|---|---|
| [The voter and the leader are the majority for a read](../../proposing-on-a-premise.md) | Built and kept: 333 ms to 245 |
| Begin on an unconfirmed view, and commit on the premise that nothing was written since | Built, in the commit "Try beginning a transaction unconfirmed at any distant voter", and taken back. See below |
| The same, and run the statements again if the view was behind | Not built. It would end most failures, but not the long tail. The client has seen counts and keys that the second run would have to match |
| The voter counts its own disk and the leader's as the majority for a write | Not built. It alone gives 165 ms under load, and for transactions that read. But every read would wait for entries that only that voter knows to be committed, and a leader could take none back. It changes what "committed" means in Raft's library, in fencing and in promotion |

The second, in rough runs of 100 transactions (15 without other writes), with the other writes at random times at the leader:

| Voters | Other writes a second | Median; mean; worst ms | Failed with 1297 |
|---|--:|--:|--:|
| All 80 ms apart | 0 | 164; 175; 328 | 0 |
| | 2.5 | 167; 204; 414 | 0 |
| | 10 | 246; 239; 442 | 0 |
| The third is beside the leader | 2.5 | 84 for those that landed | 23 |
| | 10 | 85 for those that landed | 52 |

I expected failures at equal distances too. There were none, since an entry reaches this voter just as the last barrier leaves that would miss its commit, and a voter
with an entry under way does not begin early. A benchmark with equal links would therefore have passed it. Real regions are never equally far apart, and then every write that the
nearer pair commits in the difference fails a transaction. And a false premise costs two round trips, so at ten writes a second the gain is gone.

Clients who need less move the lead to their region, where it takes 85 ms.

## The other targets

Medians of one rough run, on three cores of a busy machine.

| | Measured | Target |
|---|--:|--:|
| An `UPDATE` at the leader; at another voter | 83; 166 ms | 90; 170 |
| 400 kB at the leader | 114 ms | 150 |
| Updates of one row; merges a second, with 32 clients at all three | 116; 91 | 50; 50 |
| Another row of that branch meanwhile | 87 ms | 100 |
