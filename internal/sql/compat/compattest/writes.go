package compattest

import (
	"context"
	"fmt"
)

// Write sends a statement, and gives the rows and the insert id that the client is told of, as "2 rows, key 7".
func (c Conn) Write(statement string) string {
	result, err := c.conn.ExecContext(context.Background(), statement)
	if err != nil {
		return describe(nil, err)
	}
	rows, _ := result.RowsAffected()
	key, _ := result.LastInsertId()
	return fmt.Sprintf("%d rows, key %d", rows, key)
}
