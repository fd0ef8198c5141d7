# What is left to try

A model-run reading, apart from their authors, of the arguments in the open bugs' pages at `85001238`. The cures that it suggests were not built.

## The argument fails, or covers only a part

- delete-on-write-passes-as-by-hand: holds for old releases and cut connections. Let the read of a connection that opened the remote count for no other that did. A proxy that pools connections could then get a push by hand refused.
- lone-clock-misleads-undo: holds only for a node that never hears another. (a) A known doubt is dropped after 10 min of silence (shown): keep it until the own clock steps, and across restarts. (b) Writes between a start and the first report get no margin, though the roster has followers: doubt them afterwards. Neither has a test.
- reboot-witnesses-lag: only waiting for every rostered follower is left. One dead follower would then stop the group after each power loss.
- q50: holds only for old stored formulas, with a real attempt. Rounding in queries, while old formulas are shown in a spelling of what they compute, is untried. The tested 1/3*3 has no table. The manual of 49fb151c promises 1.0000, so that would break programs which follow it.
- q46: holds for Dolt's format. Refusing JSON_TYPE on doubtful stored values is declined for cost.

## No claim that a fix is impossible

- cold-read-outlasts-full-link: let a returning relay fill from its replicas, and a late follower hang up on a queue of bundles. The expected failure counts copies, not the read's time.

## The argument holds

- dolt-drop-add-merges-silently: holds, since the commits have equal hashes.
- q34, reboot-waits-for-relays, skewed-promotions-stop-newer: hold.
- raw-shapes-stay-mirrored: holds.
