package syntax

import (
	"github.com/dolthub/go-mysql-server/sql"
)

// AsParsed returns a stored definition as the parser will restate it. The engine cuts a view's query and a program's
// body out of the text by offsets from the parser, so it must be given this text. Restating it again changes nothing.
func AsParsed(definition, sqlMode string) string {
	restated, err := restateMisread(definition, sql.NewSqlModeFromString(sqlMode).ParserOptions())
	if err != nil { // the parser will say so
		return definition
	}
	return restated
}
