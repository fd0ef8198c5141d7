# Two loads at once are refused for memory

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of the fixes, before their release.

**How it showed.** Under a limit of 256 MiB, two transactions of 32 MB got error 3170, where 49fb151c committed both.

**Cause.** [The count of what transactions keep](open-transactions-kill-primary.md) refused from half of the limit on, which a load passes
before it spills.

**Fix.** It refuses from two thirds on.

**Test.** `TestATransactionThatKeepsMuchMayOnlyEndWhileMemoryIsShort` now demands an answer where it demanded that refusal.

**Cost.** Many open transactions can take the room that long statements need.
