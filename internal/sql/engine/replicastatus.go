package engine

import (
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/status"
)

// replicaStatus answers SHOW REPLICA STATUS, by which proxies pick the nodes to read from. As in MySQL, a sound primary
// has no row, and the lag of a node that is not replicating is NULL.
func replicaStatus(node status.Node, schema sql.Schema) sql.RowIter {
	var lag any
	running, problem := "No", ""
	switch {
	case node.State == status.Ready && node.Role == status.Primary:
		return sql.RowsToRowIter()
	case node.State == status.Ready:
		running, lag = "Yes", strconv.Itoa(int(node.Staleness/time.Second))
	default:
		problem = node.Name + " is " + string(node.State)
	}
	row := make(sql.Row, len(schema))
	for i, column := range schema {
		switch column.Name {
		case "Replica_IO_Running", "Slave_IO_Running", "Replica_SQL_Running", "Slave_SQL_Running":
			row[i] = running
		case "Seconds_Behind_Source", "Seconds_Behind_Master":
			row[i] = lag
		case "Exec_Source_Log_Pos", "Exec_Master_Log_Pos", "Read_Source_Log_Pos", "Read_Master_Log_Pos":
			row[i] = strconv.FormatUint(uint64(node.Position), 10)
		case "Last_IO_Error":
			row[i] = problem
		case "Last_Errno", "Last_IO_Errno", "Last_SQL_Errno", "SQL_Delay":
			row[i] = "0"
		default:
			row[i] = ""
		}
	}
	return sql.RowsToRowIter(row)
}
