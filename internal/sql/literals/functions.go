package literals

import (
	"slices"
	"strings"
)

// arity bounds the arguments of a function.
type arity struct{ fewest, most int }

// functions may be called in a constant. No correction restates them, and their results depend on the values of their
// arguments but not on the types.
var functions = map[string]arity{
	"point": {2, 2}, "st_srid": {2, 2}, "st_geomfromgeojson": {1, 3},
	"st_geomfromtext": {1, 3}, "st_geometryfromtext": {1, 3}, "st_pointfromtext": {1, 3},
	"st_linefromtext": {1, 3}, "st_linestringfromtext": {1, 3}, "st_polyfromtext": {1, 3}, "st_polygonfromtext": {1, 3},
	"st_geomfromwkb": {1, 3}, "st_geometryfromwkb": {1, 3}, "st_pointfromwkb": {1, 3},
	"st_linefromwkb": {1, 3}, "st_linestringfromwkb": {1, 3}, "st_polyfromwkb": {1, 3}, "st_polygonfromwkb": {1, 3},
}

// repeatable are the functions that may stay in a plan from one statement to the next.
var repeatable = []string{
	"values", "coalesce", "ifnull", "if", "greatest", "least", "concat", "abs", "round",
	"lower", "upper", "nullif", "json_set", "json_insert", "json_replace", "json_remove", "json_merge_patch",
	"json_object", "json_array", "json_extract", "json_unquote",
	"point", "st_srid", "st_x", "st_y", "st_latitude", "st_longitude",
}

// momentary are the functions that need no parentheses. A plan may have their values in their place.
var momentary = []string{
	"current_timestamp", "current_date", "current_time", "current_user", "localtime", "localtimestamp",
	"utc_timestamp", "utc_date", "utc_time",
}

func isAmong(names []string, word string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, word) })
}

// IsRepeatable is as Write.Repeatable, for the text of one expression.
func IsRepeatable(expression string) bool {
	s := scanner{lexer: lexer{text: expression}, write: Write{Repeatable: true}}
	return s.expression() && s.at == len(expression) && s.write.Repeatable
}
