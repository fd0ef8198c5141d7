# What is left to try

A model-run reading, apart from their authors, of the arguments in the open bugs' pages at `85001238`. The cures that it suggests were not built.

## The argument fails, or covers only a part

- lone-clock-misleads-undo: holds only for a node that never hears another. (a) A known doubt is dropped after 10 min of silence (shown): keep it until the own clock steps, and across restarts. (b) Writes between a start and the first report get no margin, though the roster has followers: doubt them afterwards. Neither has a test.
- reboot-witnesses-lag: only waiting for every rostered follower is left. One dead follower would then stop the group after each power loss.
- past-seed-drops-old-mirror: holds against following again. Restore it paused, or name it in promote's plan.
- q28: holds for L < W, and a real attempt failed for the band up to 1.25 W, where a window for each follower is left. The expected failure uses L < W, so it can never pass, and the band has no test.
- slow-leader-refuses-reads: no proof and no new attempt. Judge a leader by measured progress against the others' links, or send huge entries ahead as shipments.
- q50: holds only for old stored formulas, with a real attempt. Rounding in queries, while old formulas are shown in a spelling of what they compute, is untried. The tested 1/3*3 has no table.
- q46: holds for Dolt's format. Refusing JSON_TYPE on doubtful stored values is declined for cost.

## No claim that a fix is impossible

- cold-read-outlasts-full-link: port the unreleased fix. The test counts copies, not the read's time.
- dotted-capital-column-not-found: a private alias for the database, or a patched engine. Aliases in views and writes have no expected failure.

## The argument holds

- dolt-drop-add-merges-silently: holds, since the commits have equal hashes.
- q34, reboot-waits-for-relays, skewed-promotions-stop-newer: hold.
- stalled-disks-refuse-reads: holds for `latest`. Plain reads at voters could fall back to max_staleness, as followers' do, at the cost of "a primary reads the latest". The test asks only the impossible `latest`.
- raw-shapes-stay-mirrored: holds.
