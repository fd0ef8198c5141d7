package engine

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A statement is portable if it means the same in a deputy as in its own session, and has no effect but on rows.

// portableFunctions depend on nothing of a node or a session that a deputy lacks. So do all for JSON and geometry.
// A function that is missing here only makes its statement run again in its own session.
var portableFunctions = strings.Fields(`
	now current_timestamp utc_timestamp unix_timestamp from_unixtime curdate current_date curtime current_time utc_date
	date date_add date_sub date_format datediff timestampadd timestampdiff
	if ifnull nullif coalesce greatest least cast convert char binary decimal datetime
	abs ceil ceiling floor round mod pow power sqrt rand uuid uuid_to_bin
	concat concat_ws left right substr substring length char_length lower upper trim replace repeat hex unhex md5 sha2
	count sum min max avg point`)

// beforeGroups are the tokens after which a parenthesis calls nothing.
var beforeGroups = []int{
	'(', ',', '=', '<', '>', '+', '-', '*', '/', '%', '&', '|', sqlparser.LE, sqlparser.GE, sqlparser.NE,
	sqlparser.WHERE, sqlparser.AND, sqlparser.OR, sqlparser.NOT, sqlparser.IN, sqlparser.EXISTS, sqlparser.SELECT, sqlparser.FROM,
	sqlparser.WHEN, sqlparser.THEN, sqlparser.ELSE, sqlparser.VALUES, sqlparser.VALUE,
}

func isPortableFunction(name string) bool {
	return strings.HasPrefix(name, "json_") || strings.HasPrefix(name, "st_") || slices.Contains(portableFunctions, name)
}

// portableInputs lists the user variables of a statement, if it is portable. It goes by tokens, since a walk of the syntax
// tree might miss a clause.
func portableInputs(statement Statement) (variables []string, isPortable bool) {
	// inHead lasts up to the list of an INSERT's columns.
	_, inHead := statement.AST.(*sqlparser.Insert)
	previousKind, previous := 0, ""
	for kind, value := range statement.mode.tokens(statement) {
		word := strings.ToLower(string(value))
		name, isVariable := strings.CutPrefix(word, "@")
		switch {
		case kind == sqlparser.STRING:
		case kind == '@', kind == sqlparser.ASSIGNMENT_OP, kind == sqlparser.OF, strings.Contains(name, "@"):
			return nil, false
		case isVariable:
			variables = append(variables, name)
		case kind == '(' && !inHead && !slices.Contains(beforeGroups, previousKind) && !isPortableFunction(previous):
			return nil, false
		}
		inHead = inHead && kind != '(' && kind != sqlparser.SET && kind != sqlparser.SELECT && kind != sqlparser.TABLE
		previousKind, previous = kind, word
	}
	return variables, true
}

// packedVariable is a user variable on its way to a deputy.
type packedVariable struct {
	Kind             querypb.Type
	Text             string
	Collation        sql.CollationID `cbor:",omitempty"`
	Precision, Scale uint8           `cbor:",omitempty"`
}

// packVariables reports false unless each unpacks to just the value and the type that it has.
func (s *Session) packVariables(ctx *sql.Context, names []string) (_ map[string]packedVariable, ok bool) {
	all := make(map[string]packedVariable, len(names))
	for _, name := range names {
		typ, value, err := s.BaseSession.GetUserVariable(ctx, name)
		if err != nil || typ == nil || s.variables.sizes[name] > maxDeputedText {
			return nil, false
		}
		packed := packedVariable{Kind: typ.Type(), Text: fmt.Sprint(value)}
		switch typ := typ.(type) {
		case sql.StringType:
			packed.Collation = typ.Collation()
		case sql.DecimalType:
			packed.Precision, packed.Scale = typ.Precision(), typ.Scale()
		}
		sameType, sameValue, err := packed.unpack()
		if err != nil || !reflect.DeepEqual(typ, sameType) || !reflect.DeepEqual(value, sameValue) {
			return nil, false
		}
		all[name] = packed
	}
	return all, true
}

// unpack converts outside any session, which must get no warning from it.
func (v packedVariable) unpack() (typ sql.Type, value any, err error) {
	switch v.Kind {
	case querypb.Type_DECIMAL:
		typ, err = types.CreateDecimalType(v.Precision, v.Scale)
	case querypb.Type_TEXT, querypb.Type_BLOB:
		return types.CreateLongText(v.Collation), v.Text, nil
	default:
		typ, err = types.CreateNumberType(v.Kind)
	}
	if err == nil {
		value, _, err = typ.Convert(context.Background(), v.Text)
	}
	return typ, value, err
}

// unpackVariables gives a deputy all the user variables that it may use.
func (s *Session) unpackVariables(ctx *sql.Context, all map[string]packedVariable) error {
	names := make(map[string]bool, len(all))
	for name, packed := range all {
		typ, value, err := packed.unpack()
		if err == nil {
			err = s.SetUserVariable(ctx, name, value, typ)
		}
		if err != nil {
			return err
		}
		names[name] = true
	}
	s.onlyVariables = names
	return nil
}
