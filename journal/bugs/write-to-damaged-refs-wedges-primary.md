# A write that reads an only primary's damaged refs stops every database for good

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at e61d66b7. 10173b19 exits for the same damage.

**How it showed.** One bit was wrong in a block of a `.refs` file. After `DROP DATABASE`, or a new branch with a name just after that block,
every database gave error 1297, also after a restart, and `promote` of that node failed.

**Cause.** The apply reads refs that the writer has not: all of a dropped database's, and those that could be a new name's twin in another
letter case. So the write was logged and committed, and then failed. The applier tries again until another voter can give it a copy, and there was none.

**Fix.** An only voter first makes the entry on its present state, and refuses the write if that meets damage. It does so for a write that
creates a ref, drops a database or is a decision, since that may be the first to meet the damage, and for every write once damage is known.
Refusing all new refs after damage would have been simpler, but would stop sound databases, and miss the first write.
[An entry that is logged already](refs-damaged-under-a-logged-write.md) is not helped.

**Test.** `TestAnOnlyPrimaryRefusesAWriteThatWouldReadItsDamagedRefs` in `test/operations`.

**Cost.** Such a write reads its refs twice on an only voter. In three runs of 2,000 on a busy machine, a new branch took 2.8 to 3.5 ms before
and 3.1 to 3.6 ms after. An `INSERT`, which is not rehearsed, took 2.8 to 3.3 ms and 3.2 to 3.4 ms. A large drop was not measured.
