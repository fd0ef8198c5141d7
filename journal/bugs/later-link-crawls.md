# Behind a proxy, a link that becomes later carries 8 KiB a round trip from then on

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of delays among five voters, at 2b26f21.

**How it showed.** A commit of 1 MB took 42 s, and a sound voter refused every read. 9cc68fa fails too.

**Cause.** The credit's shortest trip never expires, so every segment counts as late.

**Fix.** When every segment has been slow for 16 times the credit's patience, the sender lets the link run empty, and one small
segment times it again. Letting the shortest trip simply expire was not tried: the sender's own queue would count as the link's
delay, and grow fourfold each time. Timing again only at the least credit would miss a link that is just short of too late, where
the credit neither falls nor grows. The same rule ends the long queue on a link that has become earlier. Through a real proxy that
went from no delay to a round trip of 300 ms, 1 MiB took 25.9 s before, and 0.3 to 1.5 s after.

**Test.** `TestCreditFollowsAProxiedLinkThatChanges` in `internal/replication/bulk`.

**Cost.** A busy link behind a proxy is idle for one round trip in 64. After a change it is slow for at most 16 round trips.
