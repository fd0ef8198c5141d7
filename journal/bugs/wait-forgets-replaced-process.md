# `wait` forgets a replaced process too early

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [that fix](wait-misses-replaced-process.md), at 2c07893.

**How it showed.** `wait` passed while the first process served, if its successor was a joined replica that stopped in
order, or had a lower `max_staleness`. By reading, a machine from the same image passed for a reboot.

**Cause.** The note left the roster with the member, the successor's limit replaced the first one's, and a host's name
with an inode does not identify a machine.

**Fix.** The member stays while its predecessor lingers, with the larger limit. Counting any other boot as another machine [went too far](wait-outlasts-orderly-stop.md). The time now counts from the old process's last report, so a reboot has usually used it up.

**Test.** `TestAReplacedProcessLingersByItsOwnLimitAndSilence` in `internal/replication/roster`. Seen to fail without
the fix.

**Cost.** As there.
