# A node that runs out of file descriptors ends the sessions of its own accounts

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of the core, on the fixes that followed 49fb151c.

**How it showed.** With a limit of 1,024 descriptors, 1,100 idle connections came for 3 s. Every session of an account in the users file got
error 1045, and lost its transaction and its named locks.

**Cause.** To notice a file that is deployed with a fixed time, the node had begun to read its files each second. A failed read passed for a
change, and a changed users file that cannot be read shuts its accounts out.

**Fix.** Without a descriptor, the stamp goes by the file's time alone. And the users file is read again only if its own stamp has changed,
and not for a change of another file.

**Test.** `TestALackOfDescriptorsShutsAccountsOutOnlyIfTheirFileHasChanged` in `internal/node`.

**Cost.** None.
