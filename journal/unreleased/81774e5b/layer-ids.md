# A layer's id as its primary key

GDAL creates `OGR_FID INT UNIQUE NOT NULL AUTO_INCREMENT`, and finds its id again by the `PRI` in `DESCRIBE`, which MySQL
gives to such a column. So did we, but stored the table without a key. An edit then showed as a removed and an added
row, and `dolt_blame_T` was refused.

| Option | Verdict |
|---|---|
| Pair rows by the unique index in diffs, blame and the change feed, as merges do | Not built. It needs a lookup for each changed row in three more places, and does nothing for a clone in Dolt |
| InnoDB's rule: the first unique index without NULLs, whenever it appears | Not built. There the choice is hidden and can change. In Dolt's format it is a real key: a later `ADD PRIMARY KEY` fails, and a dump of a table without a key would come back as another table, which no open branch can merge with |
| Only a first column, a signed integer, that says `NOT NULL UNIQUE` itself in `CREATE TABLE` and is the only key | Chosen. A dump writes `UNIQUE KEY` after the columns, and so comes back unchanged |

The first version took unsigned integers too. go-mysql-server's suite caught it: the parser spells out `SERIAL` before
we see it, and MySQL shows that with a unique key.

The price is that `ADD PRIMARY KEY` and `DROP INDEX id` fail on such a table, where MySQL takes them. Stored tables do
not change.

## Loading as one commit

GDAL 3.6's MySQL driver sends no `BEGIN`, even with `-gt unlimited`, and one `ALTER TABLE` for each field. So each
feature is a commit. The guide loads on a branch and squashes it. A reload deletes the rows and appends with
`-preserve_fid`. `-overwrite` would drop the table, and with it the columns and indexes that were added since.
