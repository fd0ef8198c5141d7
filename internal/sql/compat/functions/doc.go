// Package functions has the functions and operators that replace the engine's, or that it lacks.
//
// To add or mend one, put a Formula in the Functions of a correction, as textfunctions.go does.
package functions
