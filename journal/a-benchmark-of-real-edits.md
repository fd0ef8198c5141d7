# A benchmark of real edits

## The problem

The headline was the lag of one row, and that was near its limit. Edits that are shaped like OpenStreetMap's took 19
times theirs. A benchmark of inserts with the right sizes hid the two causes of that: the statements of a big edit, and
the bytes of scattered deletes. Random rows do not compress, are appended in one place, and have no index.

## What it copies

In 227 changesets of OpenStreetMap the median had 10 rows, the mean 117 and the p99 2,200. A sixth only inserted. Of all
rows 17 to 26% were modified and 8 to 31% deleted. The scenario `changesets` is generated to those figures, and
`TestChangesetsHaveTheShapeOfRealOnes` holds it to them. It has none of their data. The rest is assumed: an eighth of
the rows are ways, a tenth of the points have tags, branches are chosen by Zipf's law, and bots make a tenth of the
changesets.

One check came free. The real changesets had 1.5 kB of deflated content on the mean, for which `db34dfc` sent 27 kB. The
first run of the generated ones had 2.0 kB and 33 kB, with nothing tuned.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Sizes | Draw them; take even quantiles and shuffle | Quantiles. The p99 of 1,000 drawn sizes varies by a quarter between seeds, and the lag with it |
| Judging answers | Keep a model of each branch; edit no row twice | No row twice. Each row has two states, merges never conflict, and a reader can tell a torn changeset. It cannot show conflicts or hot rows, which other scenarios have |
| When is it readable? | Once five of its rows are read; once all are | Both are given. Reading 2,200 rows on 240 replicas at once would time the cores that they share, so each replica reads five, and one in turn reads all. A design that puts work off until a read shows in the second figure |
| PostgreSQL's geometry | PostGIS; its own `point` and `polygon` with GiST | At first its own, which are smaller. Now PostGIS, with the same readers: a real map uses it, and a polygon only stood in for a line. It has no branches, so it gets the same changesets in one table, and no merges |
