# Ten distances to one large polygon end a node

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run try of the fixes to memory. 10173b19 has it too.

**How it showed.** Ten clients asked a replica with a `memory_limit` of 256 MiB for the distance of a point from a polygon of 400,000 vertices, in SRID 4326. It died at twice its limit, 7 times of 7. `ST_IsValid` and `ST_IsSimple` killed it too.

**Cause.** Only a shape's stored bytes were counted. A distance listed 72 bytes for each edge, and the library's topology takes more. Neither can be interrupted, so the guard of memory came too late.

**Fix.** A distance walks the edges of the larger shape, and lists none. Each way into the library's topology first claims 512 bytes for a vertex, as a text does before it is parsed. A lookup's claim counts too.

**Test.** `TestALargeShapeIsMeasuredInPlaceOrClaimsItsRoom` in `internal/sql/spatial/geometry`.

**Cost.** A crowd that builds the topology of large shapes gets error 3170 sooner. Relations that boxes or the outline decide claim nothing.

Claiming for every call on a large shape was weighed. It would have refused crowds of `ST_Contains` for a point, which need no memory.
