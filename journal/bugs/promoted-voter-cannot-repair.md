# A promoted relay never repairs a chunk from the other voters

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** Its file listed only itself.

**Cause.** A repair asked only the addresses in the file.

**Fix.** It asks the group's members. Whether the node is the only primary goes by them too.

**Test.** `TestAVoterRepairsFromMembersThatItsFileDoesNotList` in `test/operations`, seen to fail without the fix.

**Cost.** None.
