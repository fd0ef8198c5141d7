// Package typing gives the expressions of a plan their types and collations, and decides how two operands compare.
package typing
