# Dolt's push on write removes a row that the cluster has confirmed

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at 49fb151c.

**How it showed.** With `@@dolt_replicate_to_remote`, a plain commit in Dolt forced `main`, and the status stayed
healthy.

**Cause.** That route sets the branch without looking at it, and was thought to send the same requests as `dolt push
--force`.

**Fix.** It does not. In Dolt 2.3.0 a forced push writes the branch's working set too, and so does a plain one if the
remote's metadata asks for that. Push on write never does. A node now asks for working sets, and refuses a lone change
of a branch that comes without any. Dolt only logs a refusal, so the status shows it for an hour.

**Test.** `TestPushOnWriteIsRefused`, and with the real Dolt
`TestADoltServerThatPushesOnWriteChangesNothingAndOutlivesCollection`, in `internal/dolt/remote`.

**Cost.** One more small chunk in each plain push. A client that ignores that part of the metadata cannot push a branch.
