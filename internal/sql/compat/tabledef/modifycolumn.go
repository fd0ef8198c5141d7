package tabledef

import (
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Modified is a column's value after ALTER TABLE has given the column another type. The engine keeps the bits of a SET
// instead of its members, and has no conversion for many pairs of types.
func Modified(ctx *sql.Context, value any, from sql.Type, column string, to sql.Type) (_ any, err error) {
	if coerce.IsMember(to) && types.IsInteger(from) && value != nil { // a member's name comes before its place
		if text := fmt.Sprint(value); coerce.HasMembers(ctx, to, text) {
			value, from = text, types.LongText
		}
	}
	if scalar.IsMoment(to) && types.IsText(from) && value != nil {
		if value, err = scalar.ForColumn(ctx, value, from, to); err == nil {
			value, err = coerce.ForColumn(ctx, value, to, to)
		}
	} else {
		value, err = coerce.ForColumn(ctx, value, from, to)
	}
	_, unfit := errors.AsType[*coerce.UnfitError](err)
	switch {
	case unfit && coerce.IsMember(to):
		return nil, types.ErrDataTruncatedForColumn.New(column)
	case unfit:
		const erDataTruncated = 1265
		return nil, mysql.NewSQLError(erDataTruncated, "01000", "cannot change column %s: %s", column, err)
	case sql.ErrNotMatchingSRID.Is(err):
		return nil, sql.ErrNotMatchingSRIDWithColName.New(column, err)
	}
	return coerce.WithDeclaredDigits(value, to), err
}
