package engine

import (
	"context"
	"fmt"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxDepth bounds a syntax tree, such as that of a long chain of ORs. The planner recurses along it, and no recover
// catches an overflow of the stack. A shorter text cannot be too deep.
const maxDepth = 5000

var errTooDeep = fmt.Errorf("the statement is nested or chained more than %d deep", maxDepth)

// parser is go-mysql-server's, with a limit on depth.
type parser struct{ sql.Parser }

func (p parser) ParseWithOptions(ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions) (sqlparser.Statement, string, string, error) {
	ast, first, rest, err := p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options)
	if err == nil && len(first) > maxDepth && tooDeep(reflect.ValueOf(ast), maxDepth) {
		return nil, "", "", errTooDeep
	}
	return ast, first, rest, err
}

var (
	literalType = reflect.TypeFor[*sqlparser.SQLVal]()
	// An AuthInformation may point back at the statement that holds it.
	authType = reflect.TypeFor[sqlparser.AuthInformation]()
)

// tooDeep uses reflection because sqlparser.Walk leaves out some kinds of children.
func tooDeep(v reflect.Value, room int) bool {
	switch v.Kind() {
	case reflect.Interface:
		return tooDeep(v.Elem(), room)
	case reflect.Pointer:
		return v.Type() != literalType && (room == 0 || tooDeep(v.Elem(), room-1))
	case reflect.Slice:
		for i := range v.Len() {
			if tooDeep(v.Index(i), room) {
				return true
			}
		}
	case reflect.Struct:
		for i := 0; i < v.NumField() && v.Type() != authType; i++ {
			if tooDeep(v.Field(i), room) {
				return true
			}
		}
	default:
	}
	return false
}
