package limits

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// CheckSize refuses a value of so many bytes before a function makes it.
func CheckSize(ctx *sql.Context, function string, size int64) error {
	if limit := maxValue(ctx); size > limit {
		return tooLarge(function, limit)
	}
	return nil
}

// Hold is for a text or bytes that a function takes or makes. It fails if the node has no room for one more copy, so a
// row of many large values ends in time.
func Hold(ctx *sql.Context, value any) error {
	var size int
	switch v := value.(type) {
	case string:
		size = len(v)
	case []byte:
		size = len(v)
	}
	if size < smallValue {
		return nil
	}
	if session, ok := ctx.Session.(Session); ok {
		return session.Share().Holds(int64(size))
	}
	return nil
}

// Keep counts a row, or so many bytes, that a statement puts aside.
func Keep(ctx *sql.Context, row sql.Row, bytes int) {
	const perRow, perValue = 48, 24
	if session, ok := ctx.Session.(Session); ok && session.Share() != nil {
		session.Share().kept.Add(int64(perRow + perValue*len(row) + RoughSize(row) + bytes))
	}
}

// RoughSize guesses the memory of a row's large values.
func RoughSize(row sql.Row) (size int) {
	const documentOrShape = 4 << 10
	for _, value := range row {
		switch value := value.(type) {
		case string:
			size += len(value)
		case []byte:
			size += len(value)
		case sql.JSONWrapper, types.GeometryValue:
			size += documentOrShape
		}
	}
	return size
}
