# One version of the protocol

## The problem

Each release could run beside the three before it, so that an upgrade took one node at a time. That had become a cost in
every change, and twice a hole in a promise:

| Kept for older nodes | What it cost |
|---|---|
| Levels of commands, passed by hearsay in the voters' disk reports | A decision waited for news of all voters. A write lost its watches, and was not dated anew, while one might be older |
| Reports without a signature, and introductions in their place | A relay's word was taken for any replica that had never signed |
| A read of the past that went by proofs alone | `AS OF` could change its answer during an upgrade |
| A second service for chunks; a lull sent as a ref's name | Code that only a test ever ran |

Datagrams, fencing tokens and new kinds of record would each have added a row.

## Options

| Option | |
|---|---|
| A version for each service, as before | A node half works: it follows the log and cannot load chunks. Each pair of versions needs its own test |
| Speak the last version too | Halves the table above, and keeps its kind of bug |
| **One number, and a refusal** | The upgrade across versions has a pause in writes, and stale reads |

Removing the first took out 449 lines of the product, and added 121. What reads old *data* stays, the Raft log's old commands included.

## Refusing by name

ALPN can refuse by itself, but its alert has no text and comes before the certificates. So the server accepts whatever is
offered, and then sends the ordinary error frame, with both names and both versions. Release db34dfc already prints such a
frame, so it says why it is shut out without knowing of versions.

## The order of an upgrade turns round

It used to go from the replicas up, since a follower could read an older upstream. Now a restarted follower needs a proof
from a primary of its own version before it answers at all. So the primaries go first and together, and the old followers
go on answering from what they have, under a `max_staleness` that was raised beforehand.
