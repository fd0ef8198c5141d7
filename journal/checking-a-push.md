# Checking a push

## The problem

Dolt does not heed `UNSIGNED` on a fraction, the places of a `DOUBLE(8,2)`, or before 2.4.0 the whole seconds of a `TIME`. They survive in a clone as a
note in the column's comment. But a clone could [push values that break them](bugs/q47-dolt-computes-other-values.md), and its merge could
[drop a change of one](bugs/dolt-index-strips-unsigned.md). A commit cannot be corrected, so a node can only refuse. An earlier guard did, and
[refused everyday pushes](bugs/push-guard-refuses-everyday-pushes.md) for good.

## The rule

`sql/pushcheck` keeps to three limits, each of which the earlier guard broke.

- **Only a column with a note counts.** It looks for those in the stored schema, and opens no other table. So Dolt's own databases are never refused.
- **Only the head counts,** so one more commit always mends a refusal.
- **Nothing that the cluster has had is held against a push.**

Further places in a generated column pass, since [no commit could round them](bugs/push-refused-for-generated-places.md).
A value is refused if its column has more misfits than in each of the commits that the push builds on. A merge is refused if one side changed a type since
every merge base, the merge has another that Dolt prints alike, and no commit on some path from there to the head declares the column anew.

## The options

| Option | Why not |
|---|---|
| Test every new commit | One bad value in a clone's history could be mended only by rewriting that. So a commit below the head may have one, and so may a branch or a tag that is later made there |
| Refuse any misfit in a changed row | A row from before the check would stop the edit of its other columns, and a merge that only brings it |
| Look up each misfit's row in the other bases | It needs keys, which a table may lack or change. A count needs none. It lets a push trade one old misfit for another |
| Refuse while the head lacks the dropped type | A user who mends the merge and then takes the change back on purpose could never push |
| Round the values in a commit of the node's own | It would move the branch under the pusher, and -15 has no right value |
| Have a mirror refuse too | It would stop all branches and make the database stale for one value, and its source is the authority. A source has notes only if it was cloned from a cluster |
| Refuse a merge that makes `TIME(6)` of a `TIME` without a note | Dolt 2.3.0 does that in every merge of the table's rows, so it is the earlier guard again |

## The cost

A push reads the schemas of the tables that it changes, and decodes the changed rows of those with notes. It reads all rows of a table that is new, or whose noted
type is. Each new merge commit costs the schemas of the tables in which it differs from a parent.

## Corner cases

These add to the rules in [Put it behind Dolt](../docs/guides/dolt.md).

A clone shows a type that Dolt lacks at the end of the column's comment. The type holds again after a push, unless the column was declared anew in the clone, without that comment.
`CREATE TABLE` takes the type from such a comment, so it also outlasts a `dolt dump`.

Dolt also skips the checks of a table that has a virtual column. So a push of a branch or a tag is refused in three cases.
One more commit in the clone mends each.

| The pushed commit | In the clone |
|---|---|
| gains a value that the type cannot hold, such as -15 or 1.239 | Correct the values. The error names the column and one of them |
| gains a row that breaks a `CHECK` | Correct the rows. The error names the check and one of them |
| comes from a `dolt merge` or `dolt pull` that dropped the other side's change of such a type | Run the `ALTER TABLE` that the error gives |

Otherwise rows are taken as Dolt computed them. It rounds very long numbers in JSON.
The places of a generated column are not tested, nor are the earlier commits of a push, nor is anything from a mirror, which must
equal its source. A value with too many places is then shown and compared as it is stored, also after a `UNION`, `MIN` or `COALESCE`. What is computed
from it, such as a sum, has the places of its own type, and so has a copy that is written to a column.
