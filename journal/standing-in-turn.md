# Standing in turn

Writes must resume within 2 s of the leader's death, also at 80 ms round trips, and a busy machine must not cause elections.

The library's timer draws from a source that cannot be seeded, so followers keep their own. The first version waited 800 ms, or not
at all after a broken connection, and then a random 50 to 300 ms. Simulated time until a write through a follower is confirmed,
100 to 150 seeds each, half with three voters and half with five:

| The leader is | Random: median, worst | In turn: median, worst |
|---|---|---|
| killed, 2 ms round trips | 90 ms, 1,053 ms | 33 ms, 66 ms |
| silent, 2 ms | 851 ms, 1,056 ms | 773 ms, 855 ms |
| killed, 80 ms | 526 ms, 2,481 ms | 414 ms, 477 ms |
| silent, 80 ms | 1,268 ms, 3,270 ms | 1,127 ms, 1,254 ms |

At 80 ms a pre-vote and the request for votes take 120 ms to arrive, which is half of the random spread, so votes often split, and
each retry waited twice as long. A wider spread would have slowed every election. Now voters stand in order of name, 150 ms apart,
and only retries are random.

The second of delay after a kill had another cause: a message from the dead leader that arrived after the news of the broken
connection restarted the timer. Entries travel on another connection than heartbeats, so that can really happen. After a break,
only a heartbeat counts.
