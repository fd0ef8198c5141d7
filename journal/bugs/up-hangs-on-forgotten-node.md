# `up` never finishes resuming a cluster in which a node was forgotten

- **Root:** 11
- **Grade:** 2
- **State:** fixed

**Found by** a test of replication below the primaries, model-run, at 9cc68fa.

**How it showed.** It printed nothing more, and wrote no `cluster.json`.

**Cause.** It waited for every node to answer reads, which a forgotten one never does.

**Fix.** It names a node that says it was forgotten, and goes on. A node that only follows a forgotten relay, with
`discover` off, still holds it up.

**Test.** `TestResumingDoesNotWaitForAForgottenNode` in `test/operations`. It needs the new callback, and was not run
without the fix; the steps with `up` itself fail before it and pass now.

**Cost.** None.
