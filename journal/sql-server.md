# What we use of go-mysql-server's server

We use its engine and vitess's listener, but have our own handler between them. Reading its handler gave the reasons: it starts four goroutines
for most queries, and closing a statement's iterator commits even after an error. Here the session alone ends a transaction.

Faults in the libraries that we work around, and how each was found:

| Fault | Found by | Now |
|---|---|---|
| vitess reports a connection lost during `LOAD DATA LOCAL` as the end of the file, so half of it would be committed | reading | the connection is probed at the end |
| The reader for `LOAD DATA` keeps doubled quotes, CR and BOM, and takes the text `NULL` for NULL | reading | package `loaddata` |
| Under the `IGNORE` that `LOCAL` implies, an empty key loaded as 0; a file with CR line ends loaded nothing | loading 64 variants of a CSV file | both are errors |
| `1+1+…` four million times overflowed the stack and ended the process | trying it | a count of tokens before parsing. My first guard measured the parsed tree, which was too late: the grammar itself recurses |
| A view can contain itself | reading | a limit on views in a statement |
| `information_schema` tables are shared, and written by the planner | the race detector | made anew for each use |
| The planner lists all databases for each table of a query | reading | it gets none. Removing the rule instead emptied `information_schema.columns` |
| Some statements lower the case of a database's name, and branches are case-sensitive | reading | the spelling is restored from the statement |
| `RENAME TABLE` ignores the database that it names | reading | refused outside the current one |
| Preparing `AS OF ?` panics | a test | such a statement is described when it runs |
| vitess has no packet limit, writes each small packet in two system calls, and hangs up without a reason in mid-result | reading | `socket` and `spool` |

Still open: nothing bounds the memory of one query, and functions that recurse over a value, such as a deeply nested geometry, have no guard of ours.

## Passwords

`mysql_native_password` would work without TLS, but needs an unsalted SHA-1 of each password on every node. We take the password inside TLS instead, by
`caching_sha2_password`'s full exchange, so the stored hash can be slow and salted. The `mariadb` client, Go's driver, pymysql and MySQLdb all logged in that way.
