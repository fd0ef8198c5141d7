package limits

import "github.com/dolthub/go-mysql-server/sql"

// CheckSize refuses a value of so many bytes before a function makes it.
func CheckSize(ctx *sql.Context, function string, size int64) error {
	if limit := maxValue(ctx); size > limit {
		return tooLarge(function, limit)
	}
	return nil
}
