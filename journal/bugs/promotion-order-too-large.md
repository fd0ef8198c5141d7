# With 1,000 long names, the order of a promotion is larger than a node takes

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run reading of the core, as a lead.

**How it showed.** In a test, the order for nodes with names of 63 letters was over the 64 kB that a running primary
takes. It was not run on real nodes.

**Cause.** The list of followers was bounded by their number.

**Fix.** It is bounded by its bytes. A follower that is left out counts again when it joins, as before.

**Test.** `TestTheOrderOfAPromotionFitsARequestHoweverManyTheNodes` in `internal/cli/operate/survey_test.go`. Seen to
fail without the fix.

**Cost.** None.
