// Package hook says what a correction of the engine is, and applies the installed ones at each stage of a statement.
package hook
