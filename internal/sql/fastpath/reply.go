package fastpath

import (
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
)

// A result goes out in batches of about this size. A smaller one is held until the statement has succeeded.
const (
	BatchBytes = 64 << 10
	BatchRows  = 512
	// batchCells bounds wide rows, since even a NULL takes 32 bytes.
	batchCells = 8192
)

// IsFullBatch takes the bytes of a batch's values, and its shape.
func IsFullBatch(bytes, rows, columns int) bool {
	return bytes >= BatchBytes || rows >= BatchRows || rows*columns >= batchCells
}

// Reply is a batch of a result. A plan uses its replies again, so that their fields are described only once.
type Reply struct {
	sqltypes.Result
	// plan is nil for a reply that is shared.
	plan *plan
	// The Rows are cut from values, and those from text. Growing either leaves the earlier cuts where they were.
	values []sqltypes.Value
	text   []byte
}

// done is the reply to a SET.
var done = &Reply{}

// Recycle may be called once nothing refers to the reply.
func (r *Reply) Recycle() {
	if r.plan != nil && cap(r.text) <= 2*BatchBytes {
		r.Rows, r.values, r.text = r.Rows[:0], r.values[:0], r.text[:0]
		r.plan.replies.Put(r)
	}
}

// newReply returns a reply without rows, whose fields have this statement's branch and literals.
func (p *plan) newReply(database string, literals []literal) *Reply {
	r, recycled := p.replies.Get().(*Reply)
	if !recycled {
		r = &Reply{Result: sqltypes.Result{Fields: CopyFields(p.fields)}, plan: p}
	}
	for i, field := range r.Fields {
		if field.Database != "" {
			field.Database = database
		}
		if output := &p.outputs[i]; output.title != "" {
			at := strings.LastIndexByte(output.title, '?')
			field.Name = output.title[:at] + literals[output.arg].written + output.title[at+1:]
			field.OrgName = field.Name
		}
	}
	return r
}

// CopyFields returns fields that may be changed.
func CopyFields(originals []*querypb.Field) []*querypb.Field {
	copies, fields := make([]querypb.Field, len(originals)), make([]*querypb.Field, len(originals))
	for i, f := range originals {
		c := &copies[i]
		c.Name, c.OrgName, c.Table, c.OrgTable, c.Database = f.Name, f.OrgName, f.Table, f.OrgTable, f.Database
		c.Type, c.Charset, c.ColumnLength, c.Decimals, c.Flags = f.Type, f.Charset, f.ColumnLength, f.Decimals, f.Flags
		fields[i] = c
	}
	return fields
}

// sendIfFull passes a full batch to send, and then uses its memory again.
func (r *Reply) sendIfFull(send func(*sqltypes.Result) error) error {
	if !IsFullBatch(len(r.text), len(r.Rows), len(r.Fields)) {
		return nil
	}
	err := send(&sqltypes.Result{Fields: r.Fields, Rows: r.Rows})
	if r.Rows, r.values, r.text = r.Rows[:0], r.values[:0], r.text[:0]; cap(r.text) > 2*BatchBytes {
		clear(r.values[:cap(r.values)])
		r.Rows, r.text = nil, nil
	}
	return err
}
