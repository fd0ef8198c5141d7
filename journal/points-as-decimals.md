# Points as decimals

**Problem.** In the benchmark of real edits, the slowest 2% of changesets spent 14 ms on a link of 100 Mbit/s beyond its delay.
An edit of 1,750 rows was a patch of 78 kB, or 44 bytes a row, where its content as deflated text has 18.

The patches of one run were taken apart. In those of over 45 kB, signposts were 1%, the steps 9 to 25%, and the rest new bytes, which zstd
shortened only to 0.7. Most of those were coordinates. `40.1234567` is 14 bits of news within its street, but as a double it has five or six
bytes that look random. A spatial index then has the same bits again, woven into a place on a Z-order curve.

## The options

| Option | Judgement |
|---|---|
| A higher level of zstd | [1 to 3% fewer bytes](trees-and-patches-at-the-origin.md#what-did-not-pay), for two to four times the time |
| Leave out the indexes, and have each node derive them | Not built. Every relay would need the schema and all of SQL's encodings, and stored patches would depend on them for ever |
| A filter on the bytes before they are compressed | Not built. The script has already cut off each double's top bytes, which it shares with its neighbour |
| **A step of the script that gives a point as two decimals** | Chosen |

A link step always had the number 0, so the others were free, and stored patches mean what they did. Such a step gives two doubles, plain or
woven, in units of their last digit, as a distance from the script's last point or from the one that the old row had there. The writer
uses it only if dividing gives the very bits, and runs every script before it is sent. It knows no schema: it tries any 16 bytes that
have two usual exponents, so two `DOUBLE` columns side by side gain too. Coordinates of over nine decimals travel as before.

## What it gained

600 changesets with their merges, at a lone voter. Bytes hardly differ between runs.

| kB | Before | After |
|---|--:|--:|
| All bundles | 4,202 | 2,829 |
| An edit of 1,000 to 4,000 rows, as a trimmed mean | 78 | 46 |
| The biggest, of about 10,000 | 422 | 234 |
| On a relay's link for a changeset, with headers and repair, in three runs of the whole tree | 8.8 to 9.1 | 7.0 to 7.1 |

So a big edit takes 2.6 ms less on such a link, and the biggest 15. At 26 bytes a row, what is left is near the content: the digits twice,
the key again in each index, the tags, and the steps, which are now a sixth to a third.

**Cost.** The writer looks at each byte of a new value once more. In the quietest pair of runs on 32 cores, a big edit's scripts took
3.3 ms against 2.8 and their compression 1.4 against 1.65, which is within what equal runs differ by. A relay's CPU for a changeset was 8.3 to
9.0 ms against 8.5 to 8.7. A release before this one cannot open such a patch.
