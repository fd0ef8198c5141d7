package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/repo"
)

// varInnoDBReadOnly is what some proxies and drivers ask in place of read_only.
const varInnoDBReadOnly = "innodb_read_only"

// declareInnoDBVariables adds one that go-mysql-server lacks, and lets another take more than one value.
func declareInnoDBVariables() {
	const lockWait = "innodb_lock_wait_timeout"
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		&sql.MysqlSystemVariable{
			Name: varInnoDBReadOnly, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global),
			Type: types.NewSystemBoolType(varInnoDBReadOnly), Default: int8(0),
		},
		&sql.MysqlSystemVariable{
			Name: lockWait, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
			Type: types.NewSystemIntType(lockWait, 1, 1<<30, false), Default: int64(50),
		},
	})
}

// publishNodeVariables sets the global variables that say whether the node takes writes.
// Proxies pick the writer by them. go-mysql-server keeps them for the whole process, which runs one node.
func publishNodeVariables(node repo.Node) {
	stage, err := node.NewStage()
	if err == nil {
		stage.Close()
	}
	follows := is[*repo.ReadOnlyError](err)
	variables := map[string]any{"read_only": follows, "super_read_only": follows, varInnoDBReadOnly: follows}
	if err := sql.SystemVariables.AssignValues(variables); err != nil {
		panic(err)
	}
}
