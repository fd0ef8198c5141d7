package pushdown

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// TagTest is a condition on one value in a document, such as tags->>'$.highway' IN ('primary', 'trunk').
type TagTest struct {
	Path jsondoc.Path
	// Comparison is Equal, for any of the texts; Less|Greater, for none; IsNull or IsNotNull.
	Comparison Comparison
	// Unquoted marks ->>. With ->, only a JSON string equals a text.
	Unquoted bool
	Texts    []string
}

// Holds takes a stored document, or nil for NULL. It is false where SQL's answer is NULL.
//
// Whether trailing spaces count depends on the connection's collation. So the answer is not known where they would.
func (t *TagTest) Holds(document []byte) (holds, known bool) {
	var part []byte
	if document != nil {
		if part, known = t.Path.Part(document); !known {
			return false, false
		}
	}
	if part == nil || t.Comparison >= IsNull {
		return t.Comparison.Holds(nil, part, nil), true
	} else if !t.Unquoted && part[0] != '"' {
		return t.Comparison != Equal, true
	}
	text, err := jsondoc.TextOf(part)
	known = err == nil
	for _, other := range t.Texts {
		shared := min(len(text), len(other))
		if string(text[:shared]) != other[:shared] {
			continue
		} else if len(text) == len(other) {
			return t.Comparison == Equal, err == nil
		}
		known = known && (len(bytes.TrimLeft(text[shared:], " ")) > 0 || strings.TrimLeft(other[shared:], " ") != "")
	}
	return t.Comparison != Equal, known
}

// storedTagTest is a TagTest of a column.
type storedTagTest struct {
	TagTest
	path     string
	encoding tuple.Encoding
	output   int
}

// verdict is not known for a document that lies outside its row, since a test reads no chunks.
func (t *storedTagTest) verdict(r Row) (holds, known bool) {
	field := r.Field(t.output)
	if field == nil {
		return t.Holds(nil)
	}
	document, blob, err := tuple.Content(t.encoding, field)
	if err != nil || !blob.IsZero() {
		return false, false
	}
	return t.Holds(document)
}

func (t *storedTagTest) mayHold(r Row) bool {
	holds, known := t.verdict(r)
	return holds || !known
}

func (t *storedTagTest) surelyHolds(r Row) bool {
	holds, known := t.verdict(r)
	return holds && known
}

// tagTest translates a condition on one tag, or returns nil.
func (s translator) tagTest(e sql.Expression) *storedTagTest {
	switch e := e.(type) {
	case *expression.IsNull:
		return s.tag(e.Child, IsNull)
	case *expression.Equals:
		if t := s.tagEqualTo(e.Left(), e.Right()); t != nil {
			return t
		}
		return s.tagEqualTo(e.Right(), e.Left())
	case *expression.Or:
		a, b := s.tagTest(e.LeftChild), s.tagTest(e.RightChild)
		if a != nil && b != nil && a.Comparison == Equal && b.Comparison == Equal &&
			a.output == b.output && a.path == b.path && a.Unquoted == b.Unquoted {
			a.Texts = append(a.Texts, b.Texts...)
			return a
		}
	case *expression.Not:
		if t := s.tagTest(e.Child); t != nil {
			t.Comparison = opposites[t.Comparison]
			return t
		}
	default:
		if sought, items := typing.ListOf(e); len(items) > 0 {
			return s.tagEqualTo(sought, items...)
		}
	}
	return nil
}

var opposites = map[Comparison]Comparison{
	Equal: Less | Greater, Less | Greater: Equal, IsNull: IsNotNull, IsNotNull: IsNull,
}

func (s translator) tagEqualTo(tag sql.Expression, constants ...sql.Expression) *storedTagTest {
	t := s.tag(tag, Equal)
	if t == nil {
		return nil
	}
	for _, constant := range constants {
		if t.Unquoted && !s.comparesByBytes(constant) {
			return nil
		}
		text, ok := s.text(constant)
		if !ok {
			return nil
		}
		t.Texts = append(t.Texts, text)
	}
	if t.Unquoted && !s.comparesByBytes(tag) {
		return nil
	}
	return t
}

// comparesByBytes holds for an operand whose comparison tells all characters apart, but perhaps for trailing spaces.
// By now both operands have the collation of their comparison.
func (s translator) comparesByBytes(e sql.Expression) bool {
	if weights, ok := e.(*typing.Weights); ok {
		e = weights.Expression
	}
	return types.IsTextOnly(e.Type(s.ctx)) && slices.Contains(
		[]sql.CollationID{sql.Collation_utf8mb4_bin, sql.Collation_utf8mb4_0900_bin}, scalar.TextCollation(e.Type(s.ctx)))
}

// bare takes away what only settles how a text is compared.
func bare(e sql.Expression) sql.Expression {
	if weights, ok := e.(*typing.Weights); ok {
		e = weights.Expression
	}
	return derive.WithoutPins(e)
}

func (s translator) text(e sql.Expression) (text string, ok bool) {
	literal, ok := bare(e).(*expression.Literal)
	if !ok || !types.IsTextOnly(literal.Type(s.ctx)) {
		return "", false
	}
	text, ok = literal.Value().(string)
	return text, ok && utf8.ValidString(text)
}

// tag reads a column with -> or ->>, or the calls that these stand for.
func (s translator) tag(e sql.Expression, comparison Comparison) *storedTagTest {
	t := &storedTagTest{TagTest: TagTest{Comparison: comparison}}
	call, ok := bare(e).(*functions.FormulaCall)
	if t.Unquoted = ok && call.Name == "json_unquote"; t.Unquoted {
		call, ok = call.Children()[0].(*functions.FormulaCall)
	} else {
		ok = ok && types.IsJSON(e.Type(s.ctx))
	}
	if !ok || call.Name != "json_extract" || len(call.Children()) != 2 {
		return nil
	}
	field, ok := call.Children()[0].(*expression.GetField)
	if !ok {
		return nil
	}
	column, output := s.column(field)
	if t.path, ok = s.text(call.Children()[1]); !ok || column == nil || !types.IsJSON(column.Codec.Type) {
		return nil
	}
	path, err := jsondoc.ParsePath(t.path)
	if err != nil || path.MatchesSeveral() {
		return nil
	}
	t.Path, t.encoding, t.output = path, column.Codec.Encoding, output
	return t
}
