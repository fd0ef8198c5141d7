# Sound voters refuse reads while a leader on narrow links sends a huge entry

- **Grade:** 3
- **State:** open

**Found by** a storm at 1d120bf, and a test at d7880a28.

**How it showed.** With an entry of 50,000 refs in flight on links of 200 KiB a second, a sound voter gave error 1297 after 5 s.
Under ordinary writes it did not show: in 16 runs on real processes with late or narrow links, no read took over 1.7 s.

**Cause.** A read waits for [the writes in flight](as-of-shows-unlanded-write.md), and [a slow leader](../a-slow-leader.md) gets 2
s, and a second for each MiB of its largest entry, before it is replaced.

**Fix.** None. Reads at followers, and those with a bound on staleness, do not wait for that write.

**Test.** `TestSoundVotersAnswerWhileANarrowLeaderSendsAHugeEntry` in `internal/primary` is an expected failure.

**Cost.** None.

**Tried and failed.** Without that allowance [a large entry unseats each leader](q36-large-entry-unseats-leader.md). A voter could
answer on its last proof, but a `latest` read must not, and transactions at voters would begin on old states.
