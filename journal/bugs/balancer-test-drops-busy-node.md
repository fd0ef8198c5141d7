# The test of a rolling restart behind a balancer fails on a busy machine

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** repeated runs of `test/operations` on six busy cores. One of five failed.

**How it showed.** A client of `TestARollingRestartBehindTheExampleBalancerLosesNoConnection` got "invalid connection". HAProxy had
dropped the one running replica for "Layer7 timeout, check duration: 253ms".

**Cause.** The test cut the example's interval between checks from 1 s to 200 ms, and HAProxy takes that interval as the check's timeout too.
A check, with its TLS handshake, took 30 to 90 ms as a rule. The node was not at fault.

**Fix.** The test keeps the example's interval. The notice is ten intervals, as before, and still no statement may fail.

**Test.** That test. It fails without the notice.

**Cost.** It takes 41 s instead of 15, mostly idle.
