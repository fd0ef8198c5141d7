# The lag misses its goal in a flood and after a region's outage

- **Grade:** 3
- **State:** open

**Found by** independent, model-run measurements, at 10173b19, on cores that were half busy.

**How it shows.** The first two rows are of one run each. None was measured again.

| Case | Lag | Compare |
|---|--:|---|
| Bots write 3.2 MB a second over 256 other branches, in commits of 8 kB. A one-row change of `main` goes to a region with a line of 10 Mbit/s | 2.4 s | The goal is 0.5 s |
| A region returns after 45 s, at 1,000 one-row changes a second | 9.2 s | The goal is 3 s |
| A relay dies; the worst lag after that | 1.0 and 1.6 s | 62e3f35c had 0.7 and 0.9 s, in alternating runs |

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** There is no expected failure. All that is known is a time on a real clock, and a test of that would pass now and then. A steady one needs the cause, as work or bytes to count.
