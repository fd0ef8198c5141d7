# A commit of 1 MB waits behind eight imports that crawl

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of large commits, at 9cc68fa.

**How it showed.** The commit got 1297 after 31 s. Beside seven imports it took 0.2 s.

**Cause.** A node unpacks eight shipments at once, and one that was still arriving kept its place.

**Fix.** Shipments that have arrived in full have eight places of their own.

**Test.** `TestAShipmentThatHasArrivedDoesNotWaitForThoseThatCrawl` in `internal/replication/transfer/waits_test.go`. It
reads the new places, so it cannot run on the old code; the script failed there.

**Cost.** Up to 16 shipments are unpacked at once, and not 8.
