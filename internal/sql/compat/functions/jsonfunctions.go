package functions

import (
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/icu"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine reads every number in a JSON text as a double, loses decimals when it copies a document, and follows paths
// by other rules than MySQL's.
func JSONFunctions() hook.Correction {
	document, text, number := AlwaysOf(types.JSON), AlwaysOf(types.LongText), AlwaysOf(types.Int64)
	merge := Formula{
		Names:    "json_merge_preserve json_merge",
		Fewest:   2,
		Most:     anyNumberOfArguments,
		Result:   document,
		Evaluate: jsonMergePreserve,
	}
	return hook.Correction{
		Name: "jsonfunctions", Syntax: restateArrows, Expression: convertAggregated,
		Functions: formulaFunctions(
			jsonEditor("json_set", jsondoc.Path.Set),
			jsonEditor("json_insert", jsondoc.Path.Insert),
			jsonEditor("json_replace", jsondoc.Path.Replace),
			jsonEditor("json_array_append", jsondoc.Path.ArrayAppend),
			jsonEditor("json_array_insert", jsondoc.Path.ArrayInsert),
			merge,
			jsonMeasure("json_type", types.LongText, func(v jsondoc.Value) any { return jsondoc.TypeName(v) }),
			jsonMeasure("json_depth", types.Int64, func(v jsondoc.Value) any { return int64(jsondoc.Depth(v)) }),
			jsonMeasure("json_pretty", types.LongText, func(v jsondoc.Value) any { return jsondoc.Pretty(v) }),
			jsonMeasure("json_length", types.Int64, jsonLength),
			jsonMeasure("json_keys", types.JSON, jsonKeys),
			Formula{
				Names: "json_array", Most: anyNumberOfArguments, Result: document, Evaluate: jsonArray, takesNull: true,
			},
			Formula{
				Names: "json_object", Most: anyNumberOfArguments, Result: document, Evaluate: jsonObject,
				takesNull: true, format: unspaced("json_object"),
			},
			Formula{
				Names: "json_extract", Fewest: 2, Most: anyNumberOfArguments, Result: document, Evaluate: jsonExtract,
			},
			Formula{Names: "json_value", Fewest: 2, Most: 2, Result: text, Evaluate: jsonValue},
			Formula{
				Names: "json_remove", Fewest: 2, Most: anyNumberOfArguments, Result: document, Evaluate: jsonRemove,
			},
			Formula{
				Names: "json_merge_patch", Fewest: 2, Most: anyNumberOfArguments, Result: document,
				Evaluate: jsonMergePatch, takesNull: true,
			},
			Formula{
				Names:     "json_search",
				Fewest:    3,
				Most:      anyNumberOfArguments,
				Result:    document,
				Evaluate:  jsonSearch,
				takesNull: true,
			},
			Formula{
				Names:    "json_contains",
				Fewest:   2,
				Most:     3,
				Result:   AlwaysOf(types.Boolean),
				Evaluate: jsonContains,
			},
			Formula{
				Names:    "json_overlaps",
				Fewest:   2,
				Most:     2,
				Result:   AlwaysOf(types.Boolean),
				Evaluate: jsonContains,
			},
			Formula{
				Names:    "json_contains_path",
				Fewest:   3,
				Most:     anyNumberOfArguments,
				Result:   number,
				Evaluate: jsonContainsPath,
			},
			Formula{Names: "json_valid", Fewest: 1, Most: 1, Result: AlwaysOf(types.Boolean), Evaluate: jsonValid},
			Formula{Names: "json_quote", Fewest: 1, Most: 1, Result: text, Evaluate: jsonQuote},
			Formula{Names: "json_unquote", Fewest: 1, Most: 1, Result: text, Evaluate: jsonUnquote},
		),
	}
}

// MySQL's numbers for errors about JSON.
const (
	erInvalidJSONText      = 3141
	erInvalidJSONPath      = 3143
	erInvalidTypeForJSON   = 3146
	erJSONPathHasWildcard  = 3149
	erJSONPathIsRoot       = 3153
	erJSONOneOrAll         = 3154
	erJSONNullKey          = 3158
	erJSONPathIsNotForCell = 3165
)

func (c *Evaluation) errorf(number int, format string, args ...any) error {
	return mysql.NewSQLError(number, "22032", "%s: %s", c.name, fmt.Sprintf(format, args...))
}

// restateArrows makes calls of -> and ->>, which the planner would build without asking for a function.
func restateArrows(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if n, ok := node.(*sqlparser.BinaryExpr); ok && n.Operator == sqlparser.JSONExtractOp {
		return syntax.Apply("json_extract", n.Left, n.Right), nil
	} else if ok && n.Operator == sqlparser.JSONUnquoteExtractOp {
		return syntax.Apply("json_unquote", syntax.Apply("json_extract", n.Left, n.Right)), nil
	}
	return node, nil
}

// convertAggregated converts what JSON_ARRAYAGG and JSON_OBJECTAGG collect, if it is no plain text or number. The
// engine would also spell a key by its Go type, and so an ENUM as its number.
func convertAggregated(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e.(type) {
	case *aggregation.JsonArray, *aggregation.JSONObjectAgg:
	default:
		return e, transform.SameTree, nil
	}
	children, last, same := slices.Clone(e.Children()), 0, transform.SameTree
	if _, hasKey := e.(*aggregation.JSONObjectAgg); hasKey {
		if last = 1; !types.IsText(children[0].Type(ctx)) {
			children[0], same = scalar.CastTo(children[0], types.LongText), transform.NewTree
		}
	}
	if typ := children[last].Type(ctx); !types.IsJSON(typ) &&
		(scalar.IsMoment(typ) || types.IsEnum(typ) || types.IsSet(typ) || types.IsBinaryType(typ) || typ == types.Float32) {
		children[last], same = Formula{
			Names:    "as_json",
			Fewest:   1,
			Most:     1,
			Result:   AlwaysOf(types.JSON),
			format:   laidOut("%s"),
			Evaluate: func(c *Evaluation) (any, error) { return asDocument(jsonScalar(c.Ctx, c.Args[0])) },
		}.Of(
			ctx,
			children[last],
		), transform.NewTree
	}
	if same == transform.SameTree {
		return e, same, nil
	}
	converted, err := e.WithChildren(ctx, children...)
	return converted, transform.NewTree, err
}

func asDocument(value jsondoc.Value, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	return jsondoc.Document{Value: value}, nil
}

// jsonScalar gives the value that an operand is inside a document. A text stays a text.
func jsonScalar(ctx *sql.Context, o scalar.Operand) (jsondoc.Value, error) {
	switch v := o.Value.(type) {
	case nil, bool, string, float64, *apd.Decimal, int64, uint64:
		return v, nil
	case sql.JSONWrapper:
		return v.ToInterface(ctx)
	case float32:
		return float64(v), nil
	case []byte:
		if !types.IsBinaryType(o.Typ) {
			return string(v), nil
		}
		return "base64:type" + tagOfBytes(o.Typ) + ":" + base64.StdEncoding.EncodeToString(v), nil
	case time.Time:
		if types.IsDateType(o.Typ) {
			return o.Text(ctx), nil
		}
		return string(calendar.AppendDatetime(nil, v, calendar.MaxDigits)), nil
	case types.Timespan:
		return string(calendar.AppendTime(nil, v.AsTimeDuration(), calendar.MaxDigits)), nil
	case types.GeometryValue:
		return nil, hook.Unsupported("a shape cannot be put in JSON as it is; use ST_AsGeoJSON")
	}
	whole, _, err := types.Int64.Convert(ctx, o.Value)
	return whole, err
}

// Document reads an argument that is a document, or the text of one.
func (c *Evaluation) Document(i int) (jsondoc.Value, error) {
	if document, ok := c.Args[i].Value.(sql.JSONWrapper); ok {
		return document.ToInterface(c.Ctx)
	}
	if !c.Args[i].IsText() {
		return nil, c.errorf(erInvalidTypeForJSON, "argument %d is neither a document nor the text of one", i+1)
	}
	value, err := jsondoc.Parse(c.Args[i].Text(c.Ctx))
	if err != nil && !errors.Is(err, memory.ErrShort) {
		return nil, c.errorf(erInvalidJSONText, "argument %d is not JSON: %s", i+1, err)
	}
	return value, err
}

// searchable is Document for the first argument. It leaves one from a row unparsed.
func (c *Evaluation) searchable() (jsondoc.Searchable, error) {
	if stored, ok := c.Args[0].Value.(*jsondoc.Stored); ok {
		return stored, nil
	}
	value, err := c.Document(0)
	return jsondoc.Document{Value: value}, err
}

// valuesAt follows the path in argument i.
func (c *Evaluation) valuesAt(document jsondoc.Searchable, i int) (_ jsondoc.Array, several bool, _ error) {
	path, err := c.path(i)
	if err != nil {
		return nil, false, err
	}
	values, err := document.At(path)
	return values, path.MatchesSeveral(), err
}

func (c *Evaluation) path(i int) (jsondoc.Path, error) {
	path, err := c.paths[i].Parse(c.Args[i].Text(c.Ctx))
	if err != nil {
		return nil, c.errorf(erInvalidJSONPath, "the path cannot be read: %s", err)
	}
	return path, nil
}

// plainPath reads a path that names one place.
func (c *Evaluation) plainPath(i int) (jsondoc.Path, error) {
	path, err := c.path(i)
	if path.MatchesSeveral() {
		return nil, c.errorf(erJSONPathHasWildcard, "the path must name one place, without a wildcard or a range")
	}
	return path, err
}

// part gives the first argument's document, or the part of it that argument i names if there is one.
func (c *Evaluation) part(i int) (value jsondoc.Value, found bool, err error) {
	if i >= len(c.Args) {
		value, err = c.Document(0)
		return value, err == nil, err
	}
	document, err := c.searchable()
	if err != nil {
		return nil, false, err
	}
	path, err := c.plainPath(i)
	if err != nil {
		return nil, false, err
	}
	values, err := document.At(path)
	if len(values) == 0 || err != nil {
		return nil, false, err
	}
	return values[0], true, nil
}

func jsonEditor(name string, edit func(path jsondoc.Path, document, value jsondoc.Value) jsondoc.Value) Formula {
	f := Formula{Names: name, Fewest: 3, Most: anyNumberOfArguments, Result: AlwaysOf(types.JSON), takesNull: true}
	f.Evaluate = func(c *Evaluation) (any, error) {
		if len(c.Args)%2 == 0 {
			return nil, sql.ErrInvalidArgumentNumber.New(name, "an odd number of", len(c.Args))
		}
		if c.Args[0].Value == nil {
			return nil, nil
		}
		document, err := c.Document(0)
		for i := 1; i < len(c.Args) && err == nil; i += 2 {
			if c.Args[i].Value == nil {
				return nil, nil
			}
			var path jsondoc.Path
			if path, err = c.plainPath(i); err != nil {
				return nil, err
			}
			if name == "json_array_insert" && !path.EndsInCell() {
				return nil, c.errorf(erJSONPathIsNotForCell, "the path must end in an index of an array")
			}
			var value jsondoc.Value
			value, err = jsonScalar(c.Ctx, c.Args[i+1])
			document = edit(path, document, value)
		}
		return asDocument(document, err)
	}
	return f
}

func jsonRemove(c *Evaluation) (any, error) {
	document, err := c.Document(0)
	for i := 1; i < len(c.Args) && err == nil; i++ {
		path, err := c.plainPath(i)
		if err != nil {
			return nil, err
		}
		if len(path) == 0 {
			return nil, c.errorf(erJSONPathIsRoot, "the whole document cannot be removed")
		}
		document = path.Remove(document)
	}
	return asDocument(document, err)
}

// jsonMeasure defines a function of a document. JSON_LENGTH and JSON_KEYS also take a path.
func jsonMeasure(name string, typ sql.Type, measure func(jsondoc.Value) any) Formula {
	f := Formula{Names: name, Fewest: 1, Most: 1, Result: AlwaysOf(typ), Evaluate: func(c *Evaluation) (any, error) {
		value, found, err := c.part(1)
		if !found {
			return nil, err
		}
		return measure(value), nil
	}}
	if name == "json_length" || name == "json_keys" {
		f.Most = 2
	}
	return f
}

func jsonLength(value jsondoc.Value) any {
	if object, ok := value.(jsondoc.Object); ok {
		return int64(len(object))
	}
	return int64(len(jsondoc.AsArray(value)))
}

func jsonKeys(value jsondoc.Value) any {
	object, ok := value.(jsondoc.Object)
	if !ok {
		return nil
	}
	keys := jsondoc.Array{}
	for _, key := range jsondoc.Keys(object) {
		keys = append(keys, key)
	}
	return jsondoc.Document{Value: keys}
}

func jsonArray(c *Evaluation) (_ any, err error) {
	array := make(jsondoc.Array, len(c.Args))
	for i := 0; i < len(array) && err == nil; i++ {
		array[i], err = jsonScalar(c.Ctx, c.Args[i])
	}
	return asDocument(array, err)
}

func jsonObject(c *Evaluation) (_ any, err error) {
	if len(c.Args)%2 != 0 {
		return nil, sql.ErrInvalidArgumentNumber.New(c.name, "an even number of", len(c.Args))
	}
	object := jsondoc.Object{}
	for i := 0; i < len(c.Args) && err == nil; i += 2 {
		if c.Args[i].Value == nil {
			return nil, c.errorf(erJSONNullKey, "a key is NULL")
		}
		object[c.Args[i].Text(c.Ctx)], err = jsonScalar(c.Ctx, c.Args[i+1])
	}
	return asDocument(object, err)
}

func jsonExtract(c *Evaluation) (any, error) {
	document, err := c.searchable()
	if err != nil {
		return nil, err
	}
	var found jsondoc.Array
	several := len(c.Args) > 2
	for i := 1; i < len(c.Args); i++ {
		values, mayBeSeveral, err := c.valuesAt(document, i)
		if err != nil {
			return nil, err
		} else if found != nil {
			values = append(found, values...)
		}
		found, several = values, several || mayBeSeveral
	}
	switch {
	case len(found) == 0:
		return nil, nil
	case several:
		return jsondoc.Document{Value: found}, nil
	}
	return jsondoc.Document{Value: found[0]}, nil
}

func jsonValue(c *Evaluation) (any, error) {
	document, err := c.searchable()
	if err != nil {
		return nil, err
	}
	found, _, err := c.valuesAt(document, 1)
	if err == nil && len(found) == 1 && found[0] != nil {
		return jsondoc.Unquoted(found[0]), nil
	}
	return nil, err
}

func jsonUnquote(c *Evaluation) (any, error) {
	if _, parsed := c.Args[0].Value.(sql.JSONWrapper); !parsed {
		if !c.Args[0].IsText() {
			return nil, c.errorf(erInvalidTypeForJSON, "the argument must be a text")
		}
		if text := c.Args[0].Text(c.Ctx); len(text) < 2 || text[0] != '"' || text[len(text)-1] != '"' {
			return text, nil
		}
	}
	value, err := c.Document(0)
	return jsondoc.Unquoted(value), err
}

func jsonQuote(c *Evaluation) (any, error) {
	if !c.Args[0].IsText() {
		return nil, c.errorf(erInvalidTypeForJSON, "the argument must be a text")
	}
	return string(jsondoc.AppendString(nil, c.Args[0].Text(c.Ctx))), nil
}

func jsonValid(c *Evaluation) (any, error) {
	_, err := c.Document(0)
	if errors.Is(err, memory.ErrShort) {
		return nil, err
	}
	return err == nil, nil
}

func jsonMergePreserve(c *Evaluation) (any, error) {
	merged, err := c.Document(0)
	for i := 1; i < len(c.Args) && err == nil; i++ {
		var next jsondoc.Value
		next, err = c.Document(i)
		merged = jsondoc.MergePreserve(merged, next)
	}
	return asDocument(merged, err)
}

// jsonMergePatch is NULL after a NULL, until a patch comes that is no object and so replaces everything.
func jsonMergePatch(c *Evaluation) (any, error) {
	var merged jsondoc.Value
	known := false
	for i, arg := range c.Args {
		if arg.Value == nil {
			known = false
			continue
		}
		patch, err := c.Document(i)
		if err != nil {
			return nil, err
		}
		if _, isObject := patch.(jsondoc.Object); i == 0 || !isObject {
			merged, known = patch, true
		} else {
			merged = jsondoc.MergePatch(merged, patch)
		}
	}
	if !known {
		return nil, nil
	}
	return jsondoc.Document{Value: merged}, nil
}

// jsonContains is JSON_CONTAINS and JSON_OVERLAPS.
func jsonContains(c *Evaluation) (any, error) {
	candidate, err := c.Document(1)
	if err != nil {
		return nil, err
	}
	target, found, err := c.part(2)
	switch {
	case !found:
		return nil, err
	case c.name == "json_overlaps":
		return jsondoc.Overlaps(c.Ctx, target, candidate), c.Ctx.Err()
	}
	return jsondoc.Contains(c.Ctx, target, candidate), c.Ctx.Err()
}

// wantsAll reads the second argument of JSON_SEARCH and JSON_CONTAINS_PATH.
func (c *Evaluation) wantsAll() (bool, error) {
	word := strings.ToLower(c.Args[1].Text(c.Ctx))
	if word != "one" && word != "all" {
		return false, c.errorf(erJSONOneOrAll, "the second argument must be 'one' or 'all'")
	}
	return word == "all", nil
}

func jsonContainsPath(c *Evaluation) (any, error) {
	document, err := c.searchable()
	if err != nil {
		return nil, err
	}
	all, err := c.wantsAll()
	found := all
	for i := 2; i < len(c.Args) && found == all && err == nil; i++ {
		var values jsondoc.Array
		values, _, err = c.valuesAt(document, i)
		found = len(values) > 0
	}
	return found, err
}

func jsonSearch(c *Evaluation) (any, error) {
	const escapeArg = 3
	for i, arg := range c.Args {
		if arg.Value == nil && i != escapeArg {
			return nil, nil
		}
	}
	document, err := c.Document(0)
	if err != nil {
		return nil, err
	}
	all, err := c.wantsAll()
	if err != nil {
		return nil, err
	}
	escape := `\`
	if len(c.Args) > escapeArg && c.Args[escapeArg].Value != nil && c.Args[escapeArg].Text(c.Ctx) != "" {
		escape = c.Args[escapeArg].Text(c.Ctx)
	}
	pattern, err := likePattern(c.Args[2].Text(c.Ctx), escape)
	if err != nil {
		return nil, err
	}
	paths := []jsondoc.Path{nil}
	if len(c.Args) > escapeArg+1 {
		paths = make([]jsondoc.Path, len(c.Args)-escapeArg-1)
		for i := range paths {
			if paths[i], err = c.path(escapeArg + 1 + i); err != nil {
				return nil, err
			}
		}
	}
	switch places := jsondoc.Search(document, paths, pattern.MatchString); {
	case len(places) == 0:
		return nil, nil
	case len(places) == 1 || !all:
		return jsondoc.Document{Value: places[0]}, nil
	default:
		return jsondoc.Document{Value: places}, nil
	}
}

func likePattern(like, escape string) (*regexp.Regexp, error) {
	if len(like) > icu.MaxSourceBytes {
		return nil, fmt.Errorf("the pattern of a search may have %d bytes", icu.MaxSourceBytes)
	}
	var pattern strings.Builder
	escaped := false
	for i, r := range like {
		switch {
		case !escaped && string(r) == escape && i+len(escape) < len(like):
			escaped = true
			continue
		case !escaped && r == '%':
			pattern.WriteString(".*")
		case !escaped && r == '_':
			pattern.WriteString(".")
		default:
			pattern.WriteString(regexp.QuoteMeta(string(r)))
		}
		escaped = false
	}
	return regexp.Compile("(?s)^" + pattern.String() + "$")
}

// tagOfBytes is the number that MySQL's protocol has for a binary type.
func tagOfBytes(typ sql.Type) string {
	switch {
	case typ.Type() == sqltypes.Binary:
		return "254"
	case typ.Equals(types.TinyBlob):
		return "249"
	case typ.Equals(types.MediumBlob):
		return "250"
	case typ.Equals(types.Blob):
		return "252"
	}
	return "15"
}
