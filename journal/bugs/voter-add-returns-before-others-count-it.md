# If the leader dies just after `voter add` of a third voter, the other two elect nobody

- **Grade:** 3
- **State:** fixed

**Found by** a run of the whole CI, in which `TestPromoteGoesOnFromOneSurvivor` failed. On a busy machine it then failed 6 of 300 runs.

**How it showed.** The command had returned, and the leader was killed at once. No write passed until it was back.

**Cause.** A print of each voter's state showed that only the leader had applied the new voter's promotion. The others still counted a
group of two, of which the leader was one.

**Fix.** The command returns only when the members in reach have applied the change too, or after 3 s more. Until it returns, a group
of two can still lose its majority with one voter.

**Test.** That test, unchanged, and `TestAVoterIsAddedOnlyOnceTheOthersCountIt`.

**Cost.** `voter add` and `voter replace` take up to 0.2 s longer.
