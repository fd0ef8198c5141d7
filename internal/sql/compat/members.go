package compat

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The engine prints the members of an ENUM or a SET without escaping a backslash. A type is stored and dumped as that
// text, so the member would come back as another.
func init() { register(Correction{Name: "members", Syntax: refuseBackslashInMember}) }

func refuseBackslashInMember(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if column, ok := node.(*sqlparser.ColumnDefinition); ok {
		for _, member := range column.Type.EnumValues {
			if strings.Contains(member, `\`) {
				return nil,
					Unsupported("a member of an ENUM or a SET cannot have a backslash; use a VARCHAR with a CHECK")
			}
		}
	}
	return node, nil
}
