package fastpath

import (
	"unicode/utf8"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// tag is the value at one path of a column's document.
type tag struct {
	path slot
	// unquoted marks ->>.
	unquoted bool
	parsed   jsondoc.LastPath
}

// readTag reads a column with -> or ->>, or the calls that these stand for. Otherwise it returns nil.
func readTag(expr sqlparser.Expr) (columnName, *tag) {
	var args []sqlparser.Expr
	unquoted := false
	switch expr := expr.(type) {
	case *sqlparser.BinaryExpr:
		if unquoted = expr.Operator == sqlparser.JSONUnquoteExtractOp; unquoted || expr.Operator == sqlparser.JSONExtractOp {
			args = []sqlparser.Expr{expr.Left, expr.Right}
		}
	case *sqlparser.FuncExpr:
		switch given := argumentsOf(expr); {
		case expr.Name.Lowered() == "json_extract":
			args = given
		case expr.Name.Lowered() == "json_unquote" && len(given) == 1:
			if column, quoted := readTag(given[0]); quoted != nil && !quoted.unquoted {
				return column, &tag{path: quoted.path, unquoted: true}
			}
		}
	}
	if len(args) != 2 || slotOf(args[1]) == noSlot {
		return columnName{}, nil
	}
	if column, ok := columnOf(args[0]); ok {
		return column, &tag{path: slotOf(args[1]), unquoted: unquoted}
	}
	return columnName{}, nil
}

// pathIn reports false for a path that is malformed, or may match several values.
func (t *tag) pathIn(literals []literal) (jsondoc.Path, bool) {
	path, err := t.parsed.Parse(literals[t.path].text)
	return path, err == nil && !path.MatchesSeveral()
}

// tagCondition is a condition on a tag. The run has its test, with the statement's literals, at the index.
type tagCondition struct {
	term
	document register
	index    int
}

func (p *planner) tagConditions(terms []term) (conditions []tagCondition) {
	for _, t := range terms {
		if t.tag != nil {
			conditions = append(conditions, tagCondition{t, p.load(t.left), len(p.plan.tagConditions)})
			p.plan.tagConditions = append(p.plan.tagConditions, conditions[len(conditions)-1])
		}
	}
	return conditions
}

// loadTags reports false for a literal that is no plain path, or that would have to be converted to a text.
func (r *run) loadTags() (ok bool) {
	r.paths, r.tagTests, ok = r.paths[:0], r.tagTests[:0], true
	for i := 0; ok && i < len(r.plan.outputs); i++ {
		var path jsondoc.Path
		if tag := r.plan.outputs[i].tag; tag != nil {
			path, ok = tag.pathIn(r.literals)
		}
		r.paths = append(r.paths, path)
	}
	for _, c := range r.plan.tagConditions {
		path, isPlain := c.tag.pathIn(r.literals)
		test := pushdown.TagTest{Path: path, Comparison: c.comparison, Unquoted: c.tag.unquoted}
		for l := range r.literalsAt(c.values) {
			test.Texts, ok = append(test.Texts, l.text), ok && !l.number && !l.bytes && utf8.ValidString(l.text)
		}
		r.tagTests, ok = append(r.tagTests, test), ok && isPlain
	}
	return ok
}

func (r *run) tagsHold(conditions []tagCondition) (bool, error) {
	for i := range conditions {
		c := &conditions[i]
		document, err := r.document(c.left, r.row[c.document])
		if err != nil {
			return false, err
		}
		if holds, known := r.tagTests[c.index].Holds(document); !known {
			return false, errGaveUp
		} else if !holds {
			return false, nil
		}
	}
	return true, nil
}

// document is nil for NULL.
func (r *run) document(c column, field []byte) ([]byte, error) {
	if field == nil {
		return nil, nil
	}
	reader := &r.inputs[c.source].reader
	content, err := reader.Content(r.ctx, c.position, field)
	if err != nil || len(content) <= len(field) {
		return content, err
	}
	// It lay outside its row, and may be of any size. Where chunks come from upstream, the engine sends for many at once.
	if r.examined > 1 && !r.plan.streams && !r.hasSent() && reader.IsCold() {
		return nil, ErrDeclined
	}
	return content, turns.Step(r.ctx)
}

// appendTag appends the tag that the i-th output shows, unless the document lacks it.
func (r *run) appendTag(dst []byte, i int, field []byte) (_ []byte, found bool, _ error) {
	o := &r.plan.outputs[i]
	document, err := r.document(o.from, field)
	if err != nil {
		return nil, false, err
	}
	values, err := jsondoc.NewStored(document).At(r.paths[i])
	switch {
	case len(values) == 0 || err != nil:
		return nil, false, r.failure(err)
	case o.tag.unquoted:
		return append(dst, jsondoc.Unquoted(values[0])...), true, nil
	}
	return jsondoc.Append(dst, values[0]), true, nil
}
