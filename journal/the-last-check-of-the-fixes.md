# The last check of the fixes

[The promises](../docs/promises.md#the-result) have the counts. The storms ran at `6290ba6a`, side by side on one machine, each on its own cores but on one disk. The scripts and the last
upgrades also had one later line, about an `ENUM` in a formula. Over 30 more bugs were fixed after `55d2a0c8`. Of the long runs, only `TestStorm` at size was repeated for those.

**The three failures at size** (`TestALaggingRelayAnAbsenceAndACycleTogether -full`) passed, and all 249 disks verified. **`TestStorm` at size** [failed on availability,](bugs/voter-lags-in-storm-at-size.md)
twice. So did [the storm of disk faults.](bugs/failing-disk-delays-big-commit.md) The storm on a narrow line was not repeated.

**A false alarm of the outside checker.** With near voters it reported a merge that said "Everything up-to-date" for a branch that it took for unmerged. The same client's merge just before had lost its
connection, but had landed, with all of that branch's edits. The checker did not note the parents of a merge whose outcome was unknown. A model-run reading, apart from the author, confirmed that from the record.
It found the first correction too lax, and gave the one that was used: such a merge now goes through all checks of a confirmed one. The same record then had no violation.

**The storm of 30 minutes** had 392,736 requests, and the unchanged checker reported two. One is a false alarm, by the author's reading of the record alone. A commit lost its connection, and landed. Another client
then forced that branch to where it already was, and rightly got that position as the one that it had read. The checker took it for the entry's author, although the entry is dated two seconds before that request.
The other is real: a new voter took about 70 s for its first copy, where 60 are allowed, and then voted. The storm at size was loading the same disk at that time. It was not traced.

**The upgrade from 49fb151c under load** has 66 checks. Its script needed two changes, which the same reading accepted. Its restore says `--all-named`, as the changelog asks. And a writer that
sleeps through a whole restart may find its old connection closed. Beside the storms, one of three runs passed. The other two failed only on writes that took over 3 s, in one of them before the upgrade too.
Three more, with their data in memory, passed: with the primaries stopped, killed, and stopped in turn. In one, the old release refused to back up a relay that was still filling in, so three checks did not run.

**The scripts of known bugs.** All 336 of earlier fixes pass. Of the 127 of this release's start, 126 pass, and all of their controls. The other is [replaced.](bugs/promotion-before-first-token.md)

**MySQL 9.6.** At `b1e45c90`, 109,957 generated statements from new seeds gave 4 silent differences, and 40 refusals that MySQL does not give. A model-run reading judged all four to be MySQL's own faults:
`MIN` and `MAX` of an indexed `ENUM` go by number there, and an integer equals 9.99 under an outer join.

**The search has not run dry.** The three last independent, model-run tests found 22 bugs, and four tests of their fixes found 27 more, most of them brought by those fixes.
Three more tests then found 16, and four tests of those fixes 17, eight of them brought or widened by the fixes.
