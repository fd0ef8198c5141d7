# SQL by stage

## The problem

`sql/compat` was one package of 194 files. 130 corrections registered themselves in `init()`, and ran by a number and
then by name. To learn what ran before a correction, one had to read all 130. Any function could call any other, and
did: the parser used a helper of the file on arithmetic, and the rule for collations one of the join planner.

## What was chosen

Twelve packages, each importing only those before it, and one list, `compat/passes.go`. The package comment of `compat`
has the order. Files kept their names, so an older entry's `compat/kinds.go` is found as `compat/*/kinds.go`. The files
`hook*.go` became the packages `hook` and `lex`, with `syntax/parser.go` and `syntax/walk.go`.

| Option | Why, or why not |
|---|---|
| Cut each correction by hook, so that a package holds exactly one stage | Many use several hooks: `casts` turns syntax into a call and defines that call. The two halves are one fault |
| Six packages, with whole files | Cycles. Moving whole files left over 100 declarations that were used from a lower package |
| **Whole corrections, by their main stage, over four shared packages** | Chosen. About 100 helpers moved down, and 322 names were exported |

The first guess put types below functions. That cannot be: a function needs the common type of its arguments, and the
passes over a plan need to know the functions. So `scalar` (one value) is below `functions`, and `typing` (a plan) above.

The tests stay in `compat`. They go through a server, and each test program that links one takes seconds to build.

## How it was checked

A throwaway program on `go/types` moved the declarations and exported what crossed a package. The effective order was
printed before and after, with the hooks of each of the 136 corrections and extensions, and the two lists were equal.

The compiler misses one kind of mistake here. An interface with an unexported method is no longer met by a type in
another package, and a type assertion then fails in silence. Two such interfaces crossed (`query`, and `remove` of a
sliding window's sum). They were found by listing all interfaces.

Two `init()`s also changed globals of the engine. That is now the hook `Globals`, which runs in `Install`.

## Corner cases

### The stages today

go-mysql-server parses, plans and runs a statement. A **correction** mends one of its faults, at one of the **hooks** on
that way. `sql/compat/passes.go` lists all corrections in their order.

| In `sql/compat` | Has |
|---|---|
| `lex`, `syntax` | tokens; what is done to a statement's text and syntax tree |
| `hook`, `plantree` | what a correction is; walks over plans |
| `scalar`, `coerce`, `calendar`, `jsondoc`, `textorder`, `icu` | single values, and their conversions and order |
| `naming` | what a name means |
| `functions` | MySQL's functions |
| `parameters` | the values of prepared statements, and their types |
| `derive`, `typing` | the collation of every text; types and comparisons |
| `planning`, `execution` | joins, searches and subqueries; groups, sorts and windows |
| `tabledef`, `show` | `CREATE` and `ALTER`; `SHOW` |
