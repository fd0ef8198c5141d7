# A rolling restart loses connections

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of db34dfc behind HAProxy.

**How it showed.** While two replicas were stopped in turn, short connections through the balancer failed.

**Cause.** `/readyz` failed only when the port closed, and a balancer needs several checks to drop a server.

**Fix.** A node that has lately passed a check fails it for `stop_notice`, and serves on meanwhile.
[Planned work](../planned-work.md) has the options.

**Test.** `TestARollingRestartBehindTheExampleBalancerLosesNoConnection` in `test/operations`, which was seen to fail when
a node gave no notice.

**Cost.** Such a node takes 7 s longer to stop.
