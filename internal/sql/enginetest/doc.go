// Package enginetest holds tests only. They judge the SQL engine and its tables against two outside standards:
// go-mysql-server's own suite, and the answers of Dolt.
package enginetest
