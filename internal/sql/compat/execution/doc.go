// Package execution runs the nodes that the engine runs wrongly or slowly: groups, sorts, windows and the rows of
// writes.
package execution
