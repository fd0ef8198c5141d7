package scalar

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// OrdersUnlikeKeys reports whether the type is a text that SQL orders otherwise than the engine and stored keys do.
func OrdersUnlikeKeys(typ sql.Type) bool {
	text, ok := typ.(sql.StringType)
	return ok && types.IsTextOnly(typ) && textorder.Differs(text.Collation())
}

// orderedText is a type of text whose Compare is MySQL's.
type orderedText struct{ types.StringType }

// Comparing returns a type whose Compare is MySQL's.
func Comparing(typ sql.Type) sql.Type {
	if text, ok := coerce.EngineText(typ); ok && OrdersUnlikeKeys(typ) {
		return orderedText{text}
	}
	return typ
}

func (t orderedText) Promote() sql.Type { return Comparing(t.StringType.Promote()) }

// Convert takes a text of any length, since it may end a range without being a value of the column.
func (t orderedText) Convert(ctx context.Context, value any) (any, sql.ConvertInRange, error) {
	return types.LongText.Convert(ctx, value)
}

func (t orderedText) Compare(ctx context.Context, a, b any) (int, error) {
	if a == nil || b == nil {
		return t.StringType.Compare(ctx, a, b)
	}
	left, err := types.ConvertToString(ctx, a, types.LongText, nil)
	if err != nil {
		return 0, err
	}
	right, err := types.ConvertToString(ctx, b, types.LongText, nil)
	return textorder.Of(t.Collation()).Compare(left, right), err
}

// IsLenient reports whether different texts may be equal under the type.
func IsLenient(typ sql.Type) bool { return weighsAlike(typ) || OrdersUnlikeKeys(typ) }

// weighsAlike reports whether different characters may be equal under the type.
func weighsAlike(typ sql.Type) bool {
	text, ok := typ.(sql.StringType)
	return ok && types.IsTextOnly(typ) && !strings.HasSuffix(text.Collation().Name(), "_bin")
}
