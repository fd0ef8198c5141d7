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

## Corner cases

These add to the rules in [History and the change feed](../docs/reference/history.md).

| Parameter | Means |
|---|---|
| `after` | the `next` of the last answer. Without it, the oldest position that the node has, once it has filled in its log |
| `epoch` | the `epoch` of the last answer. It is needed only to learn of a promotion by an earlier release. It has up to 16 digits |
| `wait` | how long to wait if there is nothing new, up to `1m` |
| `database`, `ref` | only these changes. `ref` is a branch's name, or `refs/tags/NAME`, and may be repeated. A pattern, or a name that cannot exist, gets 400 |
| `rows`, `table`, `resume` | [the rows that each change altered](../docs/reference/history.md#rows-in-the-change-feed) |
| `limit` | at most this many events; 1,000 by default. Only rows can split an event |

| Answer | Means | Do |
|---|---|---|
| 410 | the position was pruned, or an archive never got the rows there; `oldest` says where the node can go on | try a relay, or read the branches afresh |
| 409 | a promotion may have undone changes that you read | read the branches afresh |
| 403 | you may not read the `database` or a `ref` that you name | ask for the grant, and go on from the same position |
| 429 | the user has all the connections that [its limit](../docs/reference/security.md#limits) allows | try again |
| 503 | the node is stale, is full, is mending damaged data, is still in an earlier epoch, or could not fill in that part of its log within 10 s | try again, or on another node |
| an event with `"resync": true` | the node skipped from `after` to `position` | apply its changes, which are the difference |
| an event with `"gaps": ["atlas"]` | that mirror [may lack changes](../docs/guides/dolt.md#every-change-or-a-marked-gap) of its source here. The event is sent whichever `ref` you ask for | apply its changes, which are the difference |
| an event whose `after` is far below its `position`, and `holes` | a promotion skipped those positions. Later ones have 16 digits, and fit a JSON number | go on |
| an event with `"rights_changed": true` | your own grants changed here. A page shows what you may read when you ask, so earlier pages may lack changes. The event is sent whatever you ask for | read the branches afresh |
| an event without changes | the entry changed no ref that you may read. It may be a promotion, or a change of users or of a default branch | go on |

### Rows

A forced move gives the difference between its two commits, like any other. The log stores no rows: the node
compares the commits when you ask, which costs what changed and not the size of the table.

| Parameter | Means |
|---|---|
| `rows` | `true` to get rows |
| `table` | only this table's rows. It may be repeated, as `ref` may. Dolt's own tables, such as `dolt_schemas`, show only if they are named |
| `resume` | the `resume` of the last answer, if it had one |

### Large changes

An answer ends after about 1 MiB of rows or two seconds, and a row is never split. If that is inside an event, the
answer and its last event have a `resume`, and `next` is still the position before that event. Send both to any node to
get the next part. An event is complete with the part that has no `resume`. On the command line, use `--after` and
`--resume`.

A node that skipped the event in a resync answers 409. Ask another, or undo the parts that you have and ask without
`resume`.

### What is listed

| Change | Gives |
|---|---|
| a branch is created, deleted or renamed, or a tag changes | no rows. To copy a new branch, read `` `atlas/NEW_HASH` `` with SQL |
| a table's schema changes | `schema`, with the columns `before` and `after`, in the table's first part. Apply it before the rows. A renamed column keeps its `id` |
| a table is created or dropped | a `schema` without `before` or `after`, and all its rows. A renamed table is dropped and created |
| a column is dropped, moved or given another type | up to every row, as an update |
| the primary key or its type changes | every row as a delete, and then every row as an insert |
| a virtual column is added, or gets another expression or other inputs | up to every row, as an update |
| a virtual column's formula fails, though it worked in its writer's time zone | `null` for that value, and the reason in the row's `unreadable` |
| a float is infinite or NaN | the string `"Infinity"`, `"-Infinity"` or `"NaN"` |
| a table has no primary key | inserts and deletes, with `copies` where there are several equal rows |
| a table has a type that RelayChain cannot read | `unreadable`, with the reason, and no rows |

Rows come in the order of the primary key. A copy that has other unique keys should check them only at the end of an
event.

Integers, floats and bits are JSON numbers, so parse a `BIGINT` with care. Binary values are in base64, and so are
geometries, as four bytes of SRID and then WKB. Everything else is the text that SQL shows, including decimals and JSON
documents. A `TIMESTAMP` is in UTC.

### How far back

Every node gives rows back to [the floor](../docs/internals/replication.md#pruning), which is at least `min_history` behind,
and [an archive](../docs/guides/runbook.md#keeping-the-past-in-an-archive) as far as it goes. Before that, the answer is 410. A replica does not keep old commits, so it reads them from upstream, and answers 503 if it
cannot. While you read, and for ten seconds after each answer, a relay or replica holds the floor at your position,
within the limits of any hold.
