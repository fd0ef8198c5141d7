# A pause that races `mirror --stop` or `--follow --yes` undoes the confirmed command

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** a model's reading of the code, at b8a9ce9. It was shown by delaying the leader's decision in a test, and
not on separate processes, where the window is one round of the voters.

**How it showed.** A command at another voter succeeded, and the leader's pause then took effect. A stopped mirror was
back, and refused writes, or one that an operator had agreed to was paused. A `--follow` that was stopped in its last
step said that it followed.

**Cause.** Each writer of a mirror's record compared it with its own voter's copy, and then set it without a condition.

**Fix.** Every change but `--stop` is a compare-and-swap in the log's order. `--yes` gives a running mirror a new
record, so that a pause which was due under the old one is refused. A command that loses the swap to the leader begins
again.

**Test.** The tests in `internal/dolt/mirror/races_test.go`, seen to fail when the swap has no condition, and
`TestASwapNeedsTheSourceThatItExpects` in `internal/model/decision`.

**Cost.** `--follow --yes` on a running mirror makes one more entry.
