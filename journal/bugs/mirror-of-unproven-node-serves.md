# A mirror of a node with `serve_without_proof` never grows stale

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7.

**How it showed.** The source was cut off, and answered without proof. The mirror served a deleted branch with no
warning, and its status was healthy.

**Cause.** Dolt's protocol has no warnings, so the mirror took the answer as current.

**Fix.** A node that needs the setting to answer refuses a mirror, which then grows stale.

**Test.** `TestAMirrorOfANodeThatServesWithoutProofGrowsStale` in `internal/dolt/mirror`. The script that showed it
passes.

**Cost.** None.
