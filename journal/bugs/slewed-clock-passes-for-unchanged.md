# A lone primary takes a slewed clock for an unchanged one

- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading, at 62e3f35c.

**How it showed.** In tests with a clock that they slew. A lone voter's clock was a minute slow, and a follower put its entries in doubt. Once the clock was slewed right the voter
took that doubt back, so `AS OF` and `undo` could take the wrong state. And a right clock that was slewed away from its only follower's raised no doubt.

**Cause.** A clock counted as unchanged while the wall clock less the boot clock was. A time service that changes the clock's rate moves both.

**Fix.** `CLOCK_MONOTONIC` less `CLOCK_MONOTONIC_RAW` says how far the clock has been slewed. A doubt is not taken back if the clock has since been slewed forward by 0.25 s, or by half
of what would end a smaller lag. In a tie with its followers, a clock that once had a majority may be off by its slew since then, besides its drift.

**Test.** `TestTheDoubtOfEarlierEntriesStaysIfTheirClockIsSlewedRight` in `internal/primary` and `TestAClockThatIsSlewedAwayFromItsOnlyFollowersIsInDoubt` in its `clocks`, both seen to fail
without the fix, and `TestOnlyASlewThatMayHaveEndedALagKeepsItsDoubt`. No test slews a real clock, since that is the whole machine's.

**Cost.** The steady correction of a slow crystal counts as a slew. At 20 parts in a million, a doubt that a follower's fast clock has raised for 3.5 hours stays for good.

**Tried and failed.** Not built: the raw clock in place of the boot clock. It stops during a suspend, which would look like a step, and `CLOCK-DOUBT` files of earlier releases hold times by the boot clock.
The difference of the two monotonic clocks ignores suspends and steps, and is not stored. A clock that is slewed right while its node is down therefore resumes its saved doubt, until a follower speaks.
