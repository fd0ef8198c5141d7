package engine

import (
	"github.com/dolthub/go-mysql-server/sql/procedures"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// newCheckpoint returns a condition that always holds. The procedure's runner knows it by its address.
func newCheckpoint() *sqlparser.Select {
	return &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: sqlparser.BoolVal(true)}}}
}

// withCheckpoints has a procedure evaluate checkpoint before each jump. The interpreter can be stopped only when it
// evaluates something, which a loop need not do.
func withCheckpoints(
	operations []*procedures.InterpreterOperation, checkpoint *sqlparser.Select,
) (checked []*procedures.InterpreterOperation) {
	places := make(map[int]int)
	for i, operation := range operations {
		places[i] = len(checked)
		if operation.OpCode == procedures.OpCode_Goto {
			checked = append(checked,
				&procedures.InterpreterOperation{OpCode: procedures.OpCode_If, PrimaryData: checkpoint})
		}
		checked = append(checked, new(*operation))
	}
	places[len(operations)] = len(checked)
	for _, operation := range checked {
		if place, known := places[operation.Index]; known {
			operation.Index = place
		}
	}
	return checked
}
