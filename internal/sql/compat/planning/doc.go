// Package planning chooses how a query runs: the order of joins, the searches of indexes, and its subqueries.
package planning
