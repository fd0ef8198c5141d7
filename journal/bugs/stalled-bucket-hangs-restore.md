# `restore` waits for ever for a bucket that stalls

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** The server stopped in the middle of an object, and kept the connection open.

**Cause.** A read of a body had no deadline.

**Fix.** After 20 s without a byte, or a broken connection, the rest is asked for by its range. Three answers in a row without a byte are an
error. The deadline has since moved [to the transport](stalled-upload-hangs-seed.md).

**Test.** `TestAReadGoesOnAfterEachStallAndEndsIfNothingComes` in `internal/cli/bucket`, seen to hang without the deadline.

**Cost.** None.
