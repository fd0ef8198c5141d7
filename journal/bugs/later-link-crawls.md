# Behind a proxy, a link that becomes later carries 8 KiB a round trip from then on

- **Root:** 10
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of delays among five voters, at 2b26f21.

**How it showed.** A commit of 1 MB took 42 s, and a sound voter refused every read. 9cc68fa fails too.

**Cause.** The credit's shortest trip never expires, so every segment counts as late.

**Fix.** None yet.

**Test.** `TestTheCreditGrowsAgainAfterAProxiedLinkHasBecomeLater` in `internal/replication/bulk`, an expected failure.

**Cost.** None.

**Known issue.** If a link through a proxy becomes several times later than it was, big commits crawl over it and its node can
refuse reads. Restart that node.
