# A backlog of unsigned entries is sent again and again while the primaries are down

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the fix of [unsigned-backlog-is-sent-again-and-again](unsigned-backlog-is-sent-again-and-again.md), at e6dac32e. No release has it.

**How it showed.** A backlog of 1.4 MB took 119 MB in an outage of 6 s.

**Cause.** When the question about an entry failed, the link dropped all that it held, and subscribed again.

**Fix.** In part. It keeps them, and asks again after half a second, and that case takes 1.3 MB. A link that holds over 16 MiB, and a courier's, still
drop their entries. Otherwise they would go unread for the whole outage.

**Test.** `TestNoBacklogIsAskedForAgainWhileThePrimariesCannotBeAsked`, seen to fail, and the expected failure `TestAFullLinkDropsNoBacklogWhileThePrimariesCannotBeAsked`.

**Cost.** None.

**Left to try.** Subscribe to nothing until the primaries have answered.
