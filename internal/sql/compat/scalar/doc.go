// Package scalar knows single values: their common types, and how they are cast, fitted to a column, ordered and
// hashed.
package scalar
