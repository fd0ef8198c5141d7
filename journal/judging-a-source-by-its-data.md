# Judging a source by its data

## The problem

A node that owes chunks says twice a second that it is alive, and its caller gave up only on silence. A relay whose disk
hangs says so for ever. So do two relays that follow each other once the voters are lost, and wait for each other.

## Options

| Option | Why not, or why |
|---|---|
| A deadline for each request | No number fits both a rack and a link of 8 kB/s with 32 requests in its queue |
| The server stops saying that it is alive when it is stuck | It cannot tell a ring, or a stuck parent, from a slow answer |
| Ask all sources at once | Every chunk crosses every link, and the links between regions are the narrow ones |
| Change the parent | Entries and proofs still come on time, and other followers of that relay may be served from its memory |
| **Count the signs of life that come without data, and then ask the next source** | A sign of life waits in the same queue as the data, so a narrow link or a starved caller never looks stalled |

A query bears 1 s, which doubles with each round. A fill bears 5 s, a shipment whose entry has come 10 s, and a copy 30 s.
A source that has stalled is asked last for 30 s, or each chunk of a walk would pay again. When all have stalled, each
gets 30 s, so that slow sources are not asked over and over. A stall is never taken for "no node has this chunk".

Loads used to wait for any other load of the same chunk. They now wait only for one that is asking the same source. A
request that a relay has sent down, and that comes back up to it, then goes on to the parent.
