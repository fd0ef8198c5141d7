# Shapes that db34dfc or an earlier release loaded as MySQL's raw bytes stay mirrored

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** Under db34dfc, MySQL's raw bytes of Bonn were inserted in ETRS89. After an upgrade, `ST_Longitude` is 50.7,
and not 7.1.

**Cause.** Outside WGS 84 those releases stored the latitude first, but [took raw bytes unswapped](../other-globes.md).

**Fix.** None is possible from the stored rows. In the same run, that row and a right one, given as `POINT(7.1 50.7)`, had the
same bytes. Only their owner knows how they were loaded, and can mend them with `ST_SwapXY`.

**Test.** `TestAShapeThatAnEarlierReleaseLoadedAsRawBytesIsNotPutElsewhere` in `test/operations` is an expected failure. It reads
that twin row from the data of db34dfc, and asks for a refusal, which alone is wrong for neither row. That would
refuse every sound shape of those releases too, and is not built.

**Cost.** None.
