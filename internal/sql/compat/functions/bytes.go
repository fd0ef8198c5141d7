package functions

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

var byteFunctions = []string{
	"ascii", "bit_length", "compress", "crc32", "hex", "length", "md5", "octet_length", "ord", "sha", "sha1", "sha2",
	"to_base64",
}

// IsByteFunction reports whether a function answers by the bytes of a text, and not by its characters.
func IsByteFunction(name string) bool { return slices.Contains(byteFunctions, strings.ToLower(name)) }

// IsBytes reports whether a type takes a text as its bytes.
func IsBytes(t sql.Type) bool {
	return types.IsBinaryType(t) && !types.IsJSON(t) || types.IsBit(t) || coerce.IsMember(t) && scalar.TextCollation(t) == sql.Collation_binary
}

// GoesByBytes reports whether an expression, apart from its children, could tell that a text has been recoded.
func GoesByBytes(ctx *sql.Context, e sql.Expression) bool {
	switch e := e.(type) {
	case sql.FunctionExpression:
		return IsByteFunction(e.FunctionName()) || IsCast(e) && IsBytes(e.Type(ctx))
	case *expression.GetField, *expression.Literal, *expression.Convert, *expression.Binary:
		return IsBytes(e.Type(ctx))
	}
	return false
}
