package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/model/repo"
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

// defaultSQLMode is MySQL's. The engine's own lets zero dates and divisions by zero be stored.
const defaultSQLMode = "ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION,NO_ZERO_DATE,NO_ZERO_IN_DATE," +
	"ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES"

func declareSQLMode() {
	variable, _, _ := sql.SystemVariables.GetGlobal(sql.SqlModeSessionVar)
	mode := *variable.(*sql.MysqlSystemVariable)
	mode.Default = defaultSQLMode
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&mode})
}

// publishNodeVariables sets the global variables that give the node's limits, and say whether it takes writes.
// Proxies pick the writer by those. go-mysql-server keeps them for the whole process, which runs one node.
func publishNodeVariables(node repo.Node, settings map[string]any) {
	for name, value := range settings {
		// This fails only for a value that the variable cannot hold, and then the default is shown.
		_ = sql.SystemVariables.AssignValues(map[string]any{name: value})
	}
	PublishReadOnly(node)
}

// PublishReadOnly must be called again whenever the node begins or ceases to take writes.
func PublishReadOnly(node repo.Node) {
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
