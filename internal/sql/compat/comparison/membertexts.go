package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL compares a text with the name of an ENUM's or a SET's value. The engine converts it as for a write, where '2'
// may be the second member and 'b,a' is 'a,b'. The two agree only on a text that is such a name, and that one keeps
// the column's index.

var nameBesideStrayText = eitherWay(func(ctx *sql.Context, member, text sql.Expression) pair {
	if !isStrayText(ctx, member, text) {
		return pair{}
	}
	return pairOf(memberAsText(ctx, member), text)
})

// seekMembersByName keeps a list whole where it can, since a long one is hashed.
func seekMembersByName(ctx *sql.Context, c test) (sql.Expression, error) {
	sought, items := ColumnsOfRow(c.sought), c.others()
	if member := func(e sql.Expression) bool { return isMember(ctx, e) }; !slices.ContainsFunc(sought, member) &&
		!slices.ContainsFunc(items, member) {
		return nil, nil
	}
	sought, changed := slices.Clone(sought), false
	for i, part := range sought {
		stray, onlyTexts := false, isMember(ctx, part)
		for _, item := range items {
			if parts := ColumnsOfRow(item); len(parts) == len(sought) {
				stray = stray || isStrayText(ctx, part, parts[i]) || isStrayText(ctx, parts[i], part)
				onlyTexts = onlyTexts && parts[i].Resolved() &&
					(scalar.IsText(ctx, parts[i]) || types.IsNull(ctx, parts[i]))
			}
		}
		if stray && !onlyTexts {
			return apart(ctx, c)
		} else if stray {
			sought[i], changed = memberAsText(ctx, part), true
		}
	}
	if !changed {
		return nil, nil
	} else if len(sought) == 1 {
		return c.with(ctx, sought[0], items...)
	}
	return c.with(ctx, expression.Tuple(sought), items...)
}

func isMember(ctx *sql.Context, e sql.Expression) bool {
	return e.Resolved() && KindOf(e.Type(ctx)) == MemberKind
}

// isStrayText reports whether a constant text beside an ENUM or a SET may be other than the name of one of its values.
func isStrayText(ctx *sql.Context, member, constant sql.Expression) bool {
	if !isMember(ctx, member) || !constant.Resolved() || KindOf(constant.Type(ctx)) != textKind ||
		!scalar.IsConstant(ctx, constant) {
		return false
	} else if plantree.Draws(constant) {
		return true
	}
	text, err := constant.Eval(ctx, nil)
	if text == nil || err != nil {
		return false
	}
	typ := member.Type(ctx)
	number, _, err := typ.Convert(ctx, text)
	if err != nil {
		return true
	}
	named := memberAsText(ctx, expression.NewLiteral(number, typ))
	name, err := named.Eval(ctx, nil)
	if err != nil {
		return true
	}
	order, err := named.Type(ctx).Compare(ctx, name, text)
	return order != 0 || err != nil
}

func memberAsText(ctx *sql.Context, e sql.Expression) sql.Expression {
	if typ := e.Type(ctx); coerce.IsMember(typ) {
		return Converted{e, comparedAs(typ, types.LongText)}
	}
	return e
}
