# Planned work should be uneventful

Three routine jobs each cost something: restarting a node behind a balancer, restarting the leader, and work on a mirror's
source. The options below were weighed by reasoning, except where a test is named.

## A stop gives notice

`/readyz` failed only with the port, so a balancer [sent connections to a closed port](bugs/stop-gives-balancer-no-notice.md)
until its checks had failed often enough. The node must fail the check first, and serve on. The questions were when, and
for how long.

| When to wait | |
|---|---|
| Always | Every stop takes 7 s more: on a laptop, on a relay that no balancer knows, and hundreds of times in the tests |
| Only if a setting asks | The default loses connections |
| If `/readyz` has lately passed twice | Built first, since a script that waits for a node stops asking at its first success. The first run with HAProxy lost a connection, with no notice in the node's log: HAProxy had just started, and uses a server before its second check |
| **If it has passed once in the last minute** | Chosen. The project's own client says `only_asking`, so no test waits. Another script that has just polled pays 7 s |

The length could be learnt from the gaps between checks. But several balancers behind one address look like one quick
one, and the node cannot know how many failures each needs. So it is a setting, and 7 s covers HAProxy's default of three
checks that are 2 s apart. That is also within the 10 s that Docker allows.

SIGINT skips the wait, and `up` stops its nodes so. When all nodes stop, a balancer has nowhere to turn, and three tiers
would take 21 s.

A connection that outlasts the notice is still closed. MySQL's protocol has no way to ask a client to leave.

## The leader hands over

`voter lead` uses the handover that the voters already had for a leader with a cut link. The leader holds proposals back
until the heir has its whole log, and the voters send theirs again, so none fails. An operator would forget the command,
and systemd does not know it, so a leader that is told to stop does the same by itself. It waits at most a second, after
which an election is as quick.

In one run, 15 clients on three voters made 6,469 writes during 60 handovers: updates of one row, generated keys, new
branches and rows of 1.2 MB. None failed, and the row's count was exact. The slowest took 0.9 s, on three cores that ran
other tests too, so that figure is rough.

## A mirror's own bound

`max_staleness` bounded both a node without its primaries and a mirror without its source. Raising it for an hour's work
on a Dolt server would have let every cut-off replica show deleted branches for an hour.

| Where the bound lives | |
|---|---|
| A setting of the primaries | Three files must agree, or an election changes it |
| In the mirror's record, beside its source | A change of that record ends the running copy and its count of the outage, just when the operator needs more time |
| **A decision of its own** | Chosen. It changes without the source, and ends with the mirror |

A leader counts an outage in its own ticks, and a new one began afresh. That adds at most 30 s to the default, but would
add a day to a bound of a day at each restart of a leader, and silence the alert. So for a mirror with its own bound, the
leader records when an outage of over 3 s began. Its successor takes the longer of that and its own count. A wrong clock
can thus end the bound early, and never makes it longer than counting afresh would. Only the operator's command uses the
clock to serve a stale mirror again.

The alert rests on the time without the source, and not on the lag: a mirror that is busy with a large commit lags, and
is in no danger. Nodes stay `ready` with a stale mirror, since all would fail at once, and take the other databases along.

## Corner cases

These add to [the runbook](../docs/guides/runbook.md).

A connection that is still open when the notice ends is closed, and its transaction is rolled back. A pool then opens
another.

No write fails, and writes wait only for a round trip or two, or for about 2 s if the chosen primary fails just then.
The lead does not come back by itself, and it leaves a
primary whose links are much slower than the others', even one that you chose.

Meanwhile readers get the last state that was copied, with no warning. The status says how long is left, and
`RelayChainMirrorIsGoingStale` fires once half of the time is gone. If the work overruns, raise the bound again. That
needs no source, and also brings back a mirror that is already stale, if the cluster knows since when.

These add to [the guide to deployment](../docs/guides/deployment.md).

For clients that verify the balancer's name, give
the nodes a certificate for it in `client_facing_cert`. A node takes up new files at those paths within about a second,
or on SIGHUP, and keeps the old certificate until the new one and its key match.

On SIGTERM `/readyz` fails at once. If it has answered 200 in the last minute, the node goes on serving for
`stop_notice`, so set that above the time that your balancer needs to drop a node. SIGINT skips this wait. A leader then
hands the lead over.

Next the node stops listening, and lets running statements finish for `drain_timeout`. It then rolls back open
transactions, saves its data and exits with 0. Meanwhile it waits no more than 2 s for a silent upstream or client.

Trouble on a single node makes a ticket. The alerts page somebody when:

- the primaries have no leader, or two nodes have different histories;
- half of the followers of one upstream, or a tenth of all followers, are silent or stale;
- a tenth of the nodes cannot be scraped, or were joined replicas and have fallen silent;
- a mirror is paused, has been without its source for half of its bound, or is behind by more than that bound and a minute.
