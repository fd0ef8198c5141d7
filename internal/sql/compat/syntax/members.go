package syntax

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine prints the members of an ENUM or a SET without escaping a backslash. A type is stored and dumped as that
// text, so the member would come back as another.
func Members() hook.Correction {
	return hook.Correction{Name: "members", Syntax: refuseBackslashInMember}
}

func refuseBackslashInMember(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if column, ok := node.(*sqlparser.ColumnDefinition); ok {
		for _, member := range column.Type.EnumValues {
			if strings.Contains(member, `\`) {
				return nil,
					hook.Unsupported("a member of an ENUM or a SET cannot have a backslash; use a VARCHAR with a CHECK")
			}
		}
	}
	return node, nil
}
