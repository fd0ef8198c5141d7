# Routes, proofs and reports in a graph with cycles

**Problem.** Entries need no protection from cycles, since a node asks only for what follows its own position. Requests do. A relay must
answer a request for a proof with one that it asked for afterwards, so in a ring each request makes the next, for ever. Reports have the
same trouble going up. The choices below were made by reasoning; the simulator then checked the one that was built.

**Asking every upstream, with the path in the request,** was the first idea. It fails on batching: a relay merges its followers'
requests, so it must merge their paths, and one request that came round the ring then bars the only way up for all the others.

**A path vector** was built instead. Each node offers the path from a voter down to itself, and a path through the hearer does not
count. Requests and reports go only to the one followed upstream, so they climb a tree. A ring that is cut off loses its paths, one hop
at a time, and then sends no requests at all. The same path names the cycle in status. Safety does not rest on it: only a leader makes
a proof. A relay keeps no reports, and passes each on once, so none can circle.

**Asks overlap.** With one ask in flight for each node, a request that arrives just after an ask has left waits for two round trips, and
so does that of the relay above: five hops could take 32. Up to 16 are now in flight on a link.

**An ask carries its own time** and comes back unchanged. A table of outstanding asks must be bounded, and behind a relay that lags by
90 s every answer would arrive after its row had been dropped. The time is read only by the clock that wrote it.

**An ask also carries the asker's position.** A true leader has every entry that the asker showed before it asked, so a proof below that
position comes from a primary that was restored from a backup, and is not believed.

## What I got wrong

- **A fixed 1 s wait before asking again for entries that were offered and had not come.** The simulator counted nine dropped duplicates
  for each entry made, with lagging links the likely cause. The wait now doubles. That brought it only to eight, so most of those come
  from elsewhere: the simulator also reorders and loses messages, which TCP does not, and each gap drops all that follows it.
- **A 100 ms tick on every follower.** Idle, a replica used 6 to 8 ms of CPU a second, or two cores at 240. A replica with nothing
  to decide now takes its time from its upstream's heartbeats.
- **Calling a refused name a duplicate at once.** Under random restarts about 2% of starts warned of a twin. It was the node's own dead
  predecessor: not yet silent for long enough, or with a join that arrived late. Waiting until a dead process would have fallen
  silent made it rarer, and only [a proof of life](restarts-holds-and-twins.md) ended it.

## The transport

Links are length-prefixed frames over mutual TLS, and ALPN picks the service and its version. gRPC was not tried. The reason for doing
without was that a record should be read, applied and shown on one goroutine, and written to each follower straight from the log;
whether gRPC's hand-offs would have shown in the lag was not measured.

## Corner cases

### Choosing a parent

Every upstream sends **offers**, twice a second: its head, the range of its log, and its **route**, the path of names
from a voter down to it. If it has a new entry that it is not sending to this follower, it says so within 50 ms. An
upstream is **sound** if it has a route, has not missed two heartbeats, its offers arrive less than a second later than
usual, and it does not say that it lags itself. A relay that lacks the log that the node needs is not sound. Nor is one
that is refilling after it was empty or away, except to a node that lacks that data too.

| The parent | The follower takes another |
|---|---|
| closes its link, or loses its route | at once |
| is not sound, and another is | at once |
| sends nothing, while another listed upstream has the next entry | after 100 ms |
| answers no request for a proof | after 2 s |
| is sending a backlog too slowly | after a third of `max_staleness`, and twice as long each further time, since the node's own line may be the cause |
| is not the first in the list | once an earlier one has been sound for 2 s. One that let the node down is passed over for 4 s, and for up to a minute if it keeps failing a backlog or a job. After five changes in a row, a node that has caught up passes over none |

A join, a snapshot or a backfill moves to the new parent once its upstream has been silent for 2 s.
On a full line, a parent whose shipments are arriving is neither silent nor late, since its offers wait behind them. While all
of a node's long links have a queue of 200 ms, it keeps a slow parent for `max_staleness`, unless a near one is sound, and gives a courier
four times that queue more. While its entries are a second late, it reads no more bulk from afar than it gets of the log, plus five segments a second.
