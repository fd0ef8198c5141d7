# A pushed commit could hide a dropped column from later merges

- **Grade:** 1
- **State:** fixed

**Found by** a model's reading of the design, which had listed it as a limit.

**How it showed.** A commit that names an ancestor beyond a [landmark](../landmarks.md) makes every later merge leap over that one. An edit
of a dropped column then goes into its namesake. Neither Dolt nor RelayChain writes such a commit, but anyone who may push can.

**Cause.** The name was checked only for being an ancestor.

**Fix.** A push works out again the landmark and the traces of each new commit that names one, under tags too, and is refused if they
differ. What earlier releases called routine still passes. A mirror or an import takes its source's word, as it does for the rows.

**Test.** `TestAPushedCommitCannotHideADropFromMerges`.

**Cost.** A push of commits that another cluster made opens their tables. Dolt's own name no landmark, and cost nothing.
