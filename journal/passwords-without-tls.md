# Passwords without TLS

## The problem

The manual said that GDAL reads from any node, but it had been tried only with a user who has no password. Its MySQL driver has no option for TLS, and a node took a
password only inside TLS.

## Options

| Option | Verdict |
|---|---|
| `mysql_native_password` | It needs a fast, unsalted hash of each password in the log, and so on every replica and in every backup |
| `mysql_clear_password` | A passive listener gets the password, and most drivers want an option for it |
| A TLS proxy beside the client | It still works, but it is one more program for each desktop |
| **The RSA exchange of `caching_sha2_password`** | Taken. Drivers have it already, and the node gets the text that bcrypt needs |

The key is made at each start, so there is no file to keep or to leak. The price is that a client cannot pin it, and someone who can alter the traffic can offer a key
of their own. Rows travel in the clear either way. That is why `require_tls` is on by default.
