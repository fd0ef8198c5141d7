package fastpath

import (
	"errors"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// restAfterGivingUp is how many statements of a plan go straight to the engine after one that wasted its work.
const restAfterGivingUp = 16

// run is the state of one statement. The next uses its memory again.
type run struct {
	ctx      *sql.Context
	session  Session
	plan     *plan
	literals []literal
	inputs   [maxSources]input

	// row has the registers, and encoded the bytes of those that are literals.
	row     [][]byte
	encoded []byte
	// lists has the fields of each of the plan's, which are cut from listed.
	lists  [][][]byte
	listed [][]byte
	// held has the kept registers of one row after another, and places says where each row begins.
	held   [][]byte
	places []int
	// copies has the latest of the held fields, and heldBytes counts all that the statement has taken for rows and lists.
	copies      []byte
	heldBytes   int64
	sortNumbers []uint64
	totals      []runningTotal

	searches, examined   int
	offset, limit, shown int64
	// constants has the outputs that are not columns.
	constants []sqltypes.Value
	// formats has a place for each output.
	formats []format
	// plain and argument are room for the shape that a function is given.
	plain     geometry.Plain
	argument  [1]any
	measuring measuring
	// paths has that of each output that is a tag.
	paths    []jsondoc.Path
	tagTests []pushdown.TagTest
	reply    *Reply
	send     func(*sqltypes.Result) error
}

// input is a source that is being read.
type input struct {
	reader table.Reader
	// key is room for the fields that a search fixes.
	key [][]byte
}

var runs = sync.Pool{New: func() any { return new(run) }}

// end drops what would keep chunks or a session in memory.
func (r *run) end(sources int) {
	for i := range sources {
		r.inputs[i].reader.Reset()
	}
	if clear(r.held); cap(r.copies) > memory.Large {
		r.copies = nil
	}
	r.copies = r.copies[:0]
	clear(r.tagTests)
	r.argument[0], r.measuring = nil, measuring{}
	r.held, r.places, r.searches, r.examined, r.shown = r.held[:0], r.places[:0], 0, 0, 0
	r.ctx, r.session, r.literals, r.constants, r.reply, r.send = nil, nil, nil, nil, nil, nil
	runs.Put(r)
}

// loadOperands reports false for a literal that the engine would convert or refuse.
func (r *run) loadOperands() bool {
	r.row, r.encoded = slices.Grow(r.row[:0], r.plan.registers)[:r.plan.registers], r.encoded[:0]
	for i := range r.plan.operands {
		o := &r.plan.operands[i]
		field, ok := r.encode(o.codec, &r.literals[o.slot])
		if !ok {
			return false
		}
		r.row[o.register] = field
	}
	return r.loadLists() && r.loadTags() && r.loadFormats() && r.loadMeasure()
}

// execute fills the reply.
func (r *run) execute() error {
	p := r.plan
	if p.first == nil {
		return r.show(nil)
	}
	if p.resting.Load() > 0 {
		p.resting.Add(-1)
		return ErrDeclined
	}
	r.totals = append(r.totals[:0], make([]runningTotal, len(p.outputs))...)
	err := p.first.take(r)
	if err == nil || errors.Is(err, errEnough) {
		err = p.first.finish(r)
	}
	if r.hasSent() && (errors.Is(err, errGaveUp) || errors.Is(err, ErrDeclined)) {
		return errDeclinedLate
	} else if !errors.Is(err, errGaveUp) {
		return err
	}
	// A statement that is asked again should get its rows in the same order.
	if !p.openOrder {
		p.resting.Store(restAfterGivingUp)
	}
	return ErrDeclined
}

// hasSent reports whether rows have gone out. From then on the statement may not be declined.
func (r *run) hasSent() bool { return r.shown > int64(len(r.reply.Rows)) }

// failure leaves a function's error to the engine, which may never look at the row that has it, unless rows have gone out.
func (r *run) failure(err error) error {
	if err != nil && !r.hasSent() {
		return ErrDeclined
	}
	return err
}

// show adds a row to the reply. It passes a full batch to send.
func (r *run) show(row [][]byte) error {
	reply := r.reply
	first := len(reply.values)
	for i := range r.plan.outputs {
		o, value := &r.plan.outputs[i], sqltypes.NULL
		if o.kind != columnItem {
			value = r.constants[i]
		} else if field := row[o.register]; field != nil {
			text, found, err := r.appendOutput(reply.text, i, field)
			if err != nil {
				return err
			} else if !found {
				reply.values = append(reply.values, value)
				continue
			}
			// A row of several large values is in one buffer, which grows by a quarter at a time.
			if before := len(reply.text) / memory.Large; before > 0 && len(text)/memory.Large > before {
				if err := memory.Check(int64(len(text) + len(text)/4)); err != nil {
					return err
				}
			}
			value, reply.text = sqltypes.MakeTrusted(reply.Fields[i].Type, text[len(reply.text):]), text
		}
		reply.values = append(reply.values, value)
	}
	reply.Rows = append(reply.Rows, reply.values[first:])
	r.shown++
	return reply.sendIfFull(r.send)
}
