# What a command costs the state machine

*The figures and commits are from [the tree in which this was first built](unreleased/README.md). [Its search for twins](bugs/l3-undo-many.md) is in the product.*

## The problem

Voters apply one command at a time, so a slow one stops every write, and every read that needs a new proof. Undoing the delete of 10,000 of 40,000 branches was seen to stop writes for 74 s.

The search for twins, names that differ in letter case alone, asked for the first live branch under each prefix of a new name. A deleted ref stays in the store until its run is merged,
and such a seek passes over all of them. So each of 10,000 creates walked 10,000 deletes, several times.

## Options

| Option | |
|---|---|
| An index of folded names in the store | One look-up for each name, but a new format, and a second write for each create. Not built |
| Read all branches once, for an entry with many creates | It leaves one create as slow as the deletes before it, and needs a threshold. Not built |
| Count deleted refs as candidates, and read no prefix twice (chosen) | No seek passes over anything. A prefix with at most four names is read and not searched, and a look-up then says which candidates live |

Voters differ in which deleted refs they still have. That changes their work and not their answer, which a property test checks.

## Other steps that outgrew their command

| Step | Grew with | Now |
|---|---|---|
| Finding that a database exists, for a create | the deleted refs before its first live one | the guard on the default branch shows it |
| Twins of a new database | all databases | the same search as for branches |
| Rights, after any change of a user | all users and grants | the author's account and the protections are read |
| Protections of each deleted ref | 256 patterns, each lowered and split again | those of the database, prepared once for the entry |
| `dolt_branch('-D', ...)`, before the proposal | the square of the names | a map |

What remains: a drop reads its database, and creating a dropped one again passes over its deleted refs once. A watch reads the refs under its pattern. A reservation copies at most 4,096 counters.
Outside the state machine, each node still reads all users once after a change of one, at the next login or statement.

## Results

On one 32-core machine at a load average of about 50, so only large ratios count. Three runs each.

`go test -tags gms_pure_go ./test/operations -run UndoAMassDelete -v -args -rampage-branches 40000`, with three voters, a relay and a replica:

| Seconds | `9cc68fa` | Now |
|---|---|---|
| Delete 10,000 in one call | 0.45, 0.37, 0.37 | 0.10, 0.10, 0.09 |
| Undo that | 72, 75, 67 | 0.49, 0.50, 0.61 |
| The slowest write meanwhile | 0.23, 0.19, 0.19 | 0.19, 0.21, 0.21 |

An earlier run of the new code took 0.77 s, and held a write for 0.32 s. The old code did not stop writes in this test. The likely reason, which was not checked, is that the undo spent
its minute trying the plan, and the store had merged the deletes away before the entry came.

`go test -tags gms_pure_go ./internal/store -run '^$' -bench CreateBranches`, alternating, measures the step of the state machine alone:

| Creates in an entry | `9cc68fa` | Now |
|---|---|---|
| 1, with no deleted refs | 12 to 15 µs | 25 µs |
| 1, after 10,000 deletes | 1.0 to 1.1 ms | 27 to 30 µs |
| 1,000, after 10,000 deletes | 500 to 550 ms | 16 to 17 ms |

The first row is the price: the old search did not seek for the name's own spelling.
