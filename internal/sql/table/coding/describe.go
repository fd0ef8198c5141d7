package coding

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// DescribeKey gives some values of a row in brackets, for a message.
func DescribeKey(ctx *sql.Context, l *layout.Layout, columns []int, values sql.Row) string {
	return "[" + strings.Join(DescribeValues(ctx, l, columns, values), ",") + "]"
}

// DescribeValues gives some values of a row, for a message.
func DescribeValues(ctx *sql.Context, l *layout.Layout, columns []int, values sql.Row) []string {
	parts := make([]string, len(columns))
	for i, column := range columns {
		parts[i] = DescribeValue(ctx, l.Columns[column].Codec.Type, values[column])
	}
	return parts
}

// DescribeValue is for a message, so it is short and has no raw bytes.
func DescribeValue(ctx *sql.Context, typ sql.Type, value any) string {
	if value == nil {
		return "NULL"
	}
	if types.IsGeometry(typ) {
		return "<geometry>"
	}
	text, _ := coerce.Text(ctx, value, typ) // a value that cannot be shown is left out
	if coerce.IsBinary(typ) && (!utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl)) {
		return fmt.Sprintf("0x%.64X", text)
	}
	return fmt.Sprintf("%.256s", text)
}
