package fastpath

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/spatial"
)

// formats are the functions that may write out a shape of the result, with the kind of their optional argument.
var formats = map[string]argumentKind{
	"st_asbinary": textArgument, "st_aswkb": textArgument, "st_astext": textArgument, "st_aswkt": textArgument,
	"st_asgeojson": integerArgument,
}

func (it *item) readFormat(call *sqlparser.FuncExpr) (ok bool) {
	args := argumentsOf(call)
	if len(args) == 0 || len(args) > 2 {
		return false
	}
	it.format, it.arg = call.Name.Lowered(), slotOf(args[len(args)-1])
	it.column, ok = columnOf(args[0])
	return ok && (len(args) == 1 || it.arg != noSlot)
}

// format writes out the shapes of one output. Its call is nil for any other output.
type format struct {
	call   sql.Expression
	writer spatial.Writer
}

// loadFormats reports false for an argument that would have to be converted.
func (r *run) loadFormats() bool {
	r.formats = append(r.formats[:0], make([]format, len(r.plan.outputs))...)
	for i := range r.plan.outputs {
		o := &r.plan.outputs[i]
		if o.format == "" {
			continue
		}
		args := []sql.Expression{expression.NewGetField(0, types.GeometryType{}, "", true)}
		if o.arg != noSlot {
			args = append(args, formats[o.format].take(&r.literals[o.arg]))
		}
		call, err := spatialFunctions()[o.format].NewInstance(r.ctx, args)
		if err != nil || args[len(args)-1] == nil {
			return false
		}
		r.formats[i] = format{call, spatial.NewWriter(call)}
	}
	return true
}

// appendOutput appends a field as the i-th output shows it, unless that is as NULL.
func (r *run) appendOutput(dst []byte, i int, field []byte) (_ []byte, found bool, err error) {
	if r.plan.outputs[i].tag != nil {
		return r.appendTag(dst, i, field)
	}
	dst, err = r.appendField(dst, i, field)
	return dst, true, err
}

func (r *run) appendField(dst []byte, i int, field []byte) ([]byte, error) {
	o, call := &r.plan.outputs[i], r.formats[i].call
	if o.isDistance {
		text, err := scalar.WireValue(r.ctx, types.Float64, dst[len(dst):], tuple.Float(field))
		return append(dst, text.Raw()...), err
	} else if call == nil {
		return r.inputs[o.from.source].reader.AppendText(r.ctx, dst, o.from.position, field)
	}
	if written, ok := r.formats[i].writer.Append(r.ctx, dst, r.storedShape(o.from, field), &r.plain); ok {
		return written, nil
	}
	value, err := r.evaluate(call, o.from, field)
	if err != nil {
		return nil, r.failure(err)
	}
	text, err := scalar.WireValue(r.ctx, call.Type(r.ctx), dst[len(dst):], value)
	return append(dst, text.Raw()...), err
}
