# Rows in the feed

The feed gave two hashes for each change, so a tile builder had to work out for itself what lay between them. It needed rows.

## Where the rows come from

Putting rows in the log was ruled out at the start: every node would carry and keep them, whether or not anyone read them. So a node
compares the two commits when it is asked. That left three choices. Only the chosen side of each was built.

**Pages, not one stream.** A stream would hold a view, and so files and the floor, for as long as the slowest consumer likes, and would
still need a way to resume. The feed already had pages, so an event may now span several. A page ends at 1 MiB or after two seconds.
The time limit is for a replica that reads through, where each small change costs several round trips.

**Resuming from two counts, not from a key.** The plan was a key. But a key that comes back from a client has to be checked before
a comparison may touch it, can be 16 KiB long, and means nothing when the primary key itself has changed. Every tree node already counts
the rows under it, so "so many rows of the old tree and so many of the new" finds the place in one descent, and any two numbers are safe.

**Equal bytes are not always equal rows.** After two columns swap places, a row can keep its bytes, and the tree diff would skip it.
The diff therefore asks first how alike the schemas are, and lists every row when stored bytes have changed their meaning.

## Old commits on a replica

A replica that has all its data did not read through at all, yet it drops the commit that a reset undid. A view for the feed now always
reads through, and pins the consumer's position. A pin that ended with its page would let the floor pass between two pages of one
change, so it lingers for ten seconds. Below the floor the answer is 410 at once: asking upstream for a pruned chunk would look like an outage.

## What the replay found

A test replays the feed into a copy, taking pages in turn from the primary and from a replica three hops down, through resets and
changes of schema. Its first run failed: the feed printed JSON as the engine does, and SQL as MySQL does, with spaces. Both now use one function.

## Figures

`relaychain log --rows --json` on a replica three hops down, on loopback, with four columns to a row. The machine had 32 cores and a
load of over 70 from other work. Each time includes starting the command, and the large change is followed by the small one.

| Rows in the table | 100,000 | 1,000,000 |
|---|---|---|
| 100 scattered updates | 61, 59, 46 ms | 39, 42, 40 ms |
| a reset that changes every row | 0.97, 0.84, 0.80 s | 7.9, 7.9, 7.5 s |
| the same after the replica collected the old commit, one run | 0.94 s | 7.9 s |
| the replica's peak memory, before and after | 108, 149 MiB | 178, 178 MiB |

A profile puts about two thirds of the node's time in writing JSON, and the client takes about as long as the node. Neither was tuned.
