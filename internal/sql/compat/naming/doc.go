// Package naming decides which column, table or variable a name in a statement means.
package naming
