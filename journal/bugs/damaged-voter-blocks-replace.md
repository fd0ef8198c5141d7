# With one primary lost and another's refs damaged, `voter replace` never ends and writes stop

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core. At 49fb151c the damaged voter emptied itself, and the group stopped at once.

**How it showed.** A write touched a branch in the damaged block. That voter applied nothing more, the new primary never got its vote, and
five writes of 100 kB later all got error 1180.

**Cause.** A learner gets its vote once a majority has applied the log. A damaged voter copies afresh once a majority without it is sound.
Each waited for the other.

**Fix.** A voter that damage keeps from applying an entry takes a snapshot over its refs, and keeps its Raft log and its vote. It still
copies afresh once the group can spare it.

**Test.** `TestAVoterThatTheGroupNeedsGoesOnPastItsDamagedRefs` in `test/operations`.

**Cost.** That voter's feed has nothing from before the snapshot until it has copied the log again.

**Weighed, or tried and failed.** The learner could get its vote when half of the four have applied. But the damaged voter soon acknowledges
no more entries, so under load that change would never commit.

The first version worked only in a nearly empty store, since any other reads its own refs to ask for a copy. An independent, model-run test of the fix
found that. Such a voter now loads by hash, and the test has more data.
