package plantree

import (
	"github.com/dolthub/go-mysql-server/sql"
)

const TagFunction = "relaychain_tag"

// Tagged is an expression that differs from another only in how it prints.
type Tagged struct {
	sql.Expression
	Tag string
}

// CollateTag marks a literal that was written with an introducer and a COLLATE, of which the engine makes a plain one.
const CollateTag = "relaychain_collated"

// String leaves out a tag of 0 and CollateTag, since a table's definition is stored as it prints.
func (t Tagged) String() string {
	if t.Tag == "0" || t.Tag == CollateTag {
		return t.Expression.String()
	}
	return t.Expression.String() + " /* " + t.Tag + " */"
}

func (t Tagged) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t Tagged) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return Tagged{children[0], t.Tag}, nil
}

func (t Tagged) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, t.Expression)
}
