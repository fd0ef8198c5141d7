# A gateway that ignores ranges makes `restore` call a sound backup damaged

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A download broke off, and the gateway answered the request for its rest with the whole object. `restore` called the backup damaged, and its next run said "not empty".

**Cause.** Nothing checked `Content-Range`, and the library takes 200 for 206.

**Fix.** The reader skips to its offset from wherever the answer begins. A file that lacks its hash is fetched afresh once, before it counts as damaged.

**Test.** `TestBackupsInObjectStorage`, in `test/operations`, which breaks each request of a `seed` and of a `restore` in turn, in three ways, behind such a gateway.

**Cost.** A damaged file is downloaded twice.
