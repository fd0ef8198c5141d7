# GDAL cannot log in with a password

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** a model-run test of 9cc68fa.

**How it showed.** Debian's `ogr2ogr` has no option for TLS, and a node takes a password only inside it.

**Cause.** MySQL's challenges need a fast, unsalted hash of each password on every node.

**Fix.** None. The RSA exchange of `caching_sha2_password` would work, but the rows would travel in the clear, so it
would have to be a new setting that is off by default. On loopback alone it would need no setting, but would still take back
the promise that SQL takes a password only over TLS, and would not help a desktop.

No setting of the client helps either. GDAL's driver reads no option file and asks for no TLS. Debian's `ogr2ogr` 3.6.2 was
refused alike with its own client library and with conda-forge's MariaDB Connector/C 3.4.8 in its place. So each fix gives up
that promise.

**Test.** `TestAClientWithoutTLSCanGiveItsPasswordOnLoopback` in `internal/sql/server`, an expected failure.

**Cost.** None.

**Known issue.** A SQL client that cannot use TLS, such as Debian's `ogr2ogr`, cannot log in with a password. Run it on
the node's machine as a user without one, or behind a MySQL proxy that adds TLS.
