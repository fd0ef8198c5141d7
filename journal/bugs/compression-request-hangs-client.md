# A client that insists on compression hangs

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of drivers, at 62e3f35c.

**How it showed.** PHP's PDO with `MYSQL_ATTR_COMPRESS` logged in, and then waited for ever for the answer to its first query.

**Cause.** A node offers no compression, and dropped that flag from the login in silence. Such a client does not look at the offer, and compresses from
then on. The node read the header of a compressed packet as that of a plain one.

**Fix.** A login that has the flag for zlib or zstd gets error 3922, before any password is asked for. With TLS, the flags of both packets count, and the
error is sent inside TLS (`sql/wire/login.go`). Tried with the real clients, each set to compress:

| Client | Result |
|---|---|
| PDO, with and without TLS, and mysqli | shows the error |
| `mariadb` and `mysql` 9.6, with and without TLS; both dump tools; mydumper; MariaDB's JDBC driver; node's mysql2 | clears the flag, and works uncompressed |
| `mysql --compression-algorithms=zstd`, or `zlib` | stops by itself, with its error 2066 |

**Test.** `TestAClientThatInsistsOnCompressionIsRefused`, seen to fail.

**Cost.** A client that sets the flag and then does not compress is refused too. None was found.

**Other flags that are not offered.** Session tracking, query attributes and optional metadata change packets too. But refusing all that is not offered
would be wrong, since clients name such flags to any server and use them only if it agrees. None of the clients above hung or misread an answer by them. A node always offers TLS.
