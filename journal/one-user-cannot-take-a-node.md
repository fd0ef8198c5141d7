# One user cannot take a node

## The problem

One user's pool took all of `max_connections`. An admin could then not log in to end it, and the status called the node healthy. The HTTP port
had the same fault: further connections waited unanswered, so `relaychain status` and `/readyz` hung. Nothing bounded how many statements a user ran, or for how long,
and no metric gave the lag or a statement's time.

[Taking turns](taking-turns.md) already shares the cores equally among users, with no setting. The limits here are for what turns do not share: connections,
memory, and snapshots that stay open.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Where limits live | a setting of each node; the log | The log, as one more fact beside a user's grants. It reaches 240 replicas as a commit does, and open sessions see it at their next statement |
| Who counts | the cluster; each node | Each node. A count for the cluster would put a round trip to the leader into every login |
| A statement beyond `--running` | refuse at once; queue without end; wait, then refuse | Wait 1 s. At once would fail a pool of point reads that overlap for 50 µs. A queue without end hides the overload, and can deadlock on a named lock whose holder's next statement queues |
| `COMMIT` beyond it | count it; pass it | Pass it, with `ROLLBACK` and `KILL`. Drivers return a connection to the pool after a failed `COMMIT`, and its transaction would still be open |
| The admin's connection | one of `max_connections`; one more | One more, as in MySQL. A pool that is sized to the limit keeps working |
| A pool that is itself an admin | takes the extra one too, as in MySQL; does not | It does not, if it has over half of the connections. Many small sites run everything as `root`, and another admin then still gets in |
| Telling an admin from others | a second port; log in first | Up to 64 logins go on beyond the limit, and the refusal comes after the password. With only one, a pool that keeps retrying would hold it |
| HTTP when full | refuse; take a few more | 64 more connections, each closed after one request. Feeds and clones are refused on them, since those would stay |

A user without limits pays for no counting of statements.

## Seeing it

`slow_query` is off by default, since a statement's text can hold private values, and logs travel further than data does.

The two histograms use `base/latency`, not the Prometheus client's type, whose every observation writes the same three words. Ours spreads them over 32 stripes. I did not
measure the two against each other on many cores. The lag is observed where the store applies an entry, and not by a goroutine that watches the head: that would wake a
second thread for every change, and miss all but the last entry of a burst.
