# GDAL cannot log in with a password

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** Debian's `ogr2ogr` has no option for TLS, and a node takes a password only inside it.

**Cause.** MySQL's challenges need a fast, unsalted hash of each password on every node.

**Fix.** With `require_tls = false` a node takes the password by the RSA exchange of `caching_sha2_password`. It is a
setting, since rows then travel in the clear, and since SQL otherwise promises to take a password only over TLS.
[Passwords without TLS](../passwords-without-tls.md) has the options. No setting of the client helps: GDAL's driver reads
no option file and asks for no TLS.

**Test.** `TestAPasswordMayBeAllowedWithoutTLS` in `internal/sql/server`. Debian's `ogr2ogr` wrote and read a layer with a
password, and was refused with a wrong one, and on default settings.

**Cost.** None by default. With the setting, one RSA key at the start, and one decryption for each such login.
