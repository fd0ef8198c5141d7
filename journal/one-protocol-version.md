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

## Errors go by code

A caller used to find a service's refusal by searching the message for its words. So a rewording could change what a node did, and
so could a name that was quoted in another error. A search of the sources found four such places:

| Place | Now |
|---|---|
| `peer.RemoteError`, for joins, leaders, epochs and shipments | The error frame has a bit for each of the service's `Refusals`. A relay that passes one on sets it again |
| `user import`, for an account that has ended | The answer to an operation has a `code` |
| `up`, to tell a forgotten node from one that lists a forgotten relay | A problem names its `upstream` |
| `status`, to find the upstream that a follower cannot reach | The same field |

One table of codes for all services would have let a caller take a server's fault for its own, which the list of each service is there
to prevent. A new kind of frame would have met those that `bulk` keeps for itself. The refusal of another version stays plain text,
which every release can show. Text is still matched where it is not ours: in an alert of TLS, and in an answer of Dolt's server.

Little was left that served only old nodes: an archive's fallback for a status without `unbroken`. A milestone's field outside its
checksum, and the limit in a ref's name, are stored data, so a plainer form would have added a reader and removed none. `seed`
still allows for a node without `/v1/locate`, since the backup before an upgrade is taken from one.
