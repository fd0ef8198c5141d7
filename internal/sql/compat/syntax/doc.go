// Package syntax corrects the parser, and has the walks over syntax trees.
//
// Before any hook, misread.go restates the few spellings that the parser would lose. For a statement that does not
// parse, barenames.go quotes what the parser does not take for a name, and if nothing helps, lackedsyntax.go names
// the construct.
package syntax
