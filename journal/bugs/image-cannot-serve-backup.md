# `serve --backup` and `demo` end at once in the image

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's procedures, at 62e3f35c, in a chroot with the layout of the Dockerfile.

**How it showed.** Both failed to make a directory under `/tmp`. So would the export of a node whose data directory is gone, and the search of a
backup whose index is lost.

**Cause.** The last stage starts from `scratch`, which has no `/tmp`.

**Fix.** It copies one with mode 1777 from the build stage. Where there is still none, `serve --backup` says to set `TMPDIR`. A fallback to
`/dev/shm` was not chosen, since large sorts spill there to save memory.

**Test.** `TestTheImageHasATmpThatAnyUserMayWrite` in `deploy`, seen to fail without the fix. It runs the step that makes the layout. The image itself
has still not been built.

**Cost.** None.
