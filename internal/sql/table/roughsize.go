package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// roughSize guesses the memory of a row's large values.
func roughSize(row sql.Row) (size int) {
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
