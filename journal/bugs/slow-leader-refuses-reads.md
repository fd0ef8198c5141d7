# Sound voters refuse reads while a leader on narrow links sends a huge entry

- **Grade:** 3
- **State:** fixed

**Found by** a storm at 1d120bf, and a test at d7880a28.

**How it showed.** With an entry of 50,000 refs in flight on links of 200 KiB a second, a sound voter gave error 1297 after 5 s.
Under ordinary writes it did not show: in 16 runs on real processes with late or narrow links, no read took over 1.7 s.

**Cause.** A read waits for [the writes in flight](as-of-shows-unlanded-write.md), and [a slow leader](../a-slow-leader.md) got 2
s, and a second for each MiB of its largest entry, before it was replaced.

**Fix.** A voter measures how fast an unfinished message from the leader arrives. If the entry would need over 5 s at that rate,
the allowance is withdrawn, and the voter tries its own links after 2 s. It stands only if they carry as many bytes in under 2 s.
Time that goes into checking an entry keeps its allowance. An entry that no voter's links can carry in time is
[like a stalled disk](stalled-disks-refuse-reads.md).

**Test.** `TestSoundVotersAnswerWhileANarrowLeaderSendsAHugeEntry` in `internal/primary`, which failed before.

**Cost.** Such a write crosses the narrow link anew, to the next leader.

**Tried and failed.** Without that allowance [a large entry unseats each leader](q36-large-entry-unseats-leader.md). A voter could
answer on its last proof, but a `latest` read must not, and transactions at voters would begin on old states.
