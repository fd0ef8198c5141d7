# Forgetting a follower with a fast clock leaves a right primary's past refused

- **Grade:** 3
- **State:** no fault

**Found by** an independent, model-run test of the fixes. No release had it.

**How it showed.** A lone primary's first follower was a day fast, and was forgotten. `AS OF` the times within a day after each earlier
entry stayed refused.

**Cause.** It is the cost of [the fix for a slow clock.](lone-clock-misleads-undo.md) The primary sees the same if its own clock is a
day slow, and a `forget` says nothing of which was right. Taking the doubt back would then make `undo` take a wrong state, while
positions still work.

**Fix.** The manual said that `forget` ends the doubt. It now says that this holds for later entries. A follower that agrees with the
primary's clock, before that restarts, still takes the doubt back.

**Test.** `TestTheDoubtOfEarlierEntriesEndsIfTheFollowersClockWasTheWrongOne`.

**Cost.** The refusal stays. So it does after a second voter with a fast clock, if the primary restarts before that clock is set, which a later
test showed.
