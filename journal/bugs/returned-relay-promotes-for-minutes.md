# The promotion of a relay that has just returned takes minutes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** The relay lacked 700 deleted branches, 4 MB in all, which a survivor had 80 ms away. `promote` was silent for over 90 s.

**Cause.** Each old commit was pulled by itself, at 0.4 s, and without a limit.

**Fix.** They are pulled 1,024 at a time, and a batch that fails is halved. If no ref needs them, the asking ends after 30 s, and the plan counts the rest as omitted, as it did for a replica.

**Test.** `TestAPromotionFetchesOldCommitsInFewRoundTripsAndEndsInTime`, in `internal/primary/promotion`.

**Cost.** If some hundred old commits are lost on all survivors, the 30 s run out, and the promotion needs `--force`.
