# What a monitor sees

Prometheus needed a read-only user, who can clone every database. It could not find joined replicas, and the only lag
that it saw was the age of a proof. These choices were made by reasoning, and none was measured against its rival.

## The role

`monitor` sits between a limited user and `read-only`. Every check on data already compared with `read-only`, so SQL,
the change feed and clones refuse a monitor with no new code. A flag beside the role would have needed a place in the
policy, in users files and in the commands.

The status was the leak. It names the refs of big commits, the accounts in nodes' files, what they keep, and whatever a quoted error
mentions. Taking known names out of the text would miss a branch that has just been deleted. So a monitor gets the
details only of the kinds of finding that speak of nodes alone, and a new kind is hidden until it is listed. `resync` was on
that list at first, but a voter reports errors of applying under it. The metrics still name the databases that are mirrors,
since an alert is of no use without that.

## Targets

Any node answers `/v1/targets` from the leader's picture. When a request fails, Prometheus keeps its last list. That is
right during an election, so the node answers 503 rather than a short list. It is wrong with one URL for each primary: a
dead primary's list would keep replicas that have left, and page for them. So the example asks one address, HAProxy's.

Running both programs showed what the file alone did not. No primary is ready during an election, and a check that
fails after 2 s left HAProxy with no server for writes for about 3 s. That check now waits 6 s.

## Lag

The dashboard works lag out from reports, to a quarter of a second, which is too coarse for a p99 of 50 ms. Each node
now compares an entry's time with its own clock as it applies the entry. That needs clocks that agree, which nothing
else does, so the alerts still rest on proofs. Both were later replaced by [one measurement](the-true-lag.md).
