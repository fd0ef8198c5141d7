# The caveats that took back a promise

A model's reading of the manual of 9cc68fa found 38 sentences that each withdrew part of a promise. The rule for them: one that hides a
loss, a wrong answer or a leak under default settings is a bug. One stays only if it is a limit by nature.

Most became bugs with a file of their own, and [the index](bugs/README.md) has the state of each: a restart while a voter is down, a slow
leader, the unchecked form of `promote`, the bare minimum position, decisions that a promotion forgot, primaries that start from a
backup, a mirror's restored source, merged re-creations, push on write, loops through Dolt, a frozen leader's download, an abandoned copy,
loops and plans that could not be stopped, bystanders of the memory guard, views within views, indexes in UTC, `'ß'`, columns that are added again,
guarding rows, commits that own others' writes, followers of 1252a5d, hidden chunks in a push, reads past the bound on staleness, a
relay's stolen key, snapshots without room, a power loss while a group grows, and an only primary's repairs. The sentences that merely
contradicted another page were rewritten.

These stay.

| Caveat | Why |
|---|---|
| A promotion loses the entries that no survivor has, deletes included | Nothing that is left knows of them. `promote` now refuses if any node that it can ask has more |
| `BETWEEN` and `IN` take an impossible date as one before all dates | MySQL 9.6 gives the same rows |
| A node prefers its machine's zone database | Zones change by law. A database that is only built in would be wrong on every node until the next release, and nodes of two releases would still differ. Go offers no way to prefer the built-in one |
| A stored generated column keeps what a function gave before it was corrected | Those values are in commits, which are named by their hashes. An index on an expression is searched only where no release differs |
| `dolt_commit -a` owns the autocommitted writes of other connections | That is what `-a` asks for, and what Dolt does. Without it, it no longer does |
| A joined replica's hold ends when it leaves | Such replicas come and go in their hundreds, and each would hold the log for days. One that returns is resynced, and its feed says so |
| A node that reads through may refuse a commit that no ref reaches | It gets an error and no wrong row. The upstream has lawfully collected it |
| A full clone has at most 16,777,216 chunks | It is refused at once, and `dolt fetch` has no limit. This is a limit of our memory and not of nature: lifting it was not tried |
| A backup on trial stops the living group if one follower lists both | That follower shows the same as after a real promotion, where the old group must stop. No other follower does so |
| A deposed leader's counts of changed rows may be of an old position | That transaction can neither read nor commit, so nothing comes of them |
| Dolt before 2.4.0 cannot read a `TIME(3)` | It has no such type. Refusing it here would refuse MySQL's dumps, and those of newer Dolts |
| Nothing over 20 GB was run | That is true, and stays said |
