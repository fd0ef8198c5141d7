# An only primary with one wrong byte in an old entry exits as soon as it starts

- **Grade:** 2
- **State:** fixed

**Found by** the scripts of two earlier bugs, when all were run again at e6dac32e. No release had it.

**How it showed.** The node logged the damage within milliseconds of its start, and exited. Before, it served until something needed
that entry.

**Cause.** Two fixes read an entry of the log at each start: that of [a slow clock,](added-voters-leave-slow-past-trusted.md) and that
of [a voter's history.](relay-is-whole-without-its-history.md) The way to any entry leads over the frames before it in its file.

**Fix.** The first takes its time from the voter's state. The second looks only once there is a node to copy from, [and then notes no damage.](promoted-primary-exits-on-old-damage.md)

**Test.** `TestAnOnlyPrimaryServesWhileNobodyNeedsItsDamagedEntry`, seen to fail.

**Cost.** None.
