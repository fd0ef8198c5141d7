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
