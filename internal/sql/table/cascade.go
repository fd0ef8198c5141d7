package table

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// cascade enforces foreign keys for one statement. The checks and the referential actions are those of the engine's
// plan.ForeignKeyEditor. It is put together here, under the table's editor, so that no kind of statement gets past it.
type cascade struct {
	root      *Root
	Keys      []serial.ForeignKey
	enforcers map[string]*enforcer
	// edits counts the rows changed since the statement last asked for a change. All but the first are cascaded.
	edits int
	// lastSearch is the one that a refusal rests on. A replay repeats the searches of the changes that were made.
	lastSearch keySearch
	levels     cascadeLevels
}

// enforcer is one table's part in a cascade. As the sql.ForeignKeyEditor of its rules, it changes rows unchecked.
type enforcer struct {
	*Editor
	sql.IndexAddressable
	Cascade *cascade
	rules   plan.ForeignKeyEditor
	// hasActions is set once rules has the keys that refer to the table. An insert does not need them.
	hasActions bool
	// columns are those in any of the table's links so far.
	columns []int
	finders []*finder
	// hasMovedRows is set once an action has changed the key of a row.
	hasMovedRows bool
	// updatedFrom is the row that was last updated, as it was before, and updatedKey is the key that it has now.
	updatedFrom sql.Row
	updatedKey  []byte
}

// enforcerOf returns nil if nothing is to be enforced on a table.
func (r *Root) enforcerOf(ctx *sql.Context, table string) (*enforcer, error) {
	keys, err := r.LoadForeignKeys(ctx, r.ForeignKeys)
	isInvolved := func(key serial.ForeignKey) bool { return ForeignKeyInvolves(key, table) }
	if !slices.ContainsFunc(keys, isInvolved) || !checksForeignKeys(ctx) {
		return nil, err
	}
	if r.cascade == nil {
		r.cascade = &cascade{root: r, Keys: keys, enforcers: map[string]*enforcer{}}
	}
	e, err := r.cascade.enforcer(ctx, table)
	if err == nil {
		err = e.addReferences(ctx)
	}
	if err != nil {
		r.cascade = nil
	}
	return e, err
}

// endCascade ends the editors that the statement's foreign keys have opened.
func (r *Root) endCascade(end func(*Editor) error) (err error) {
	if r.cascade == nil {
		return nil
	}
	enforcers := r.cascade.enforcers
	r.cascade = nil
	for _, name := range slices.Sorted(maps.Keys(enforcers)) {
		err = cmp.Or(err, end(enforcers[name].Editor))
	}
	return err
}

func (c *cascade) enforcer(ctx *sql.Context, name string) (*enforcer, error) {
	if e := c.enforcers[name]; e != nil {
		return e, nil
	}
	t, found, err := c.root.Table(ctx, "", name)
	if !found {
		return nil, cmp.Or(err, error(sql.ErrTableNotFound.New(name)))
	}
	e := &enforcer{Editor: &Editor{Table: t}, IndexAddressable: t, Cascade: c}
	e.rules.Editor, c.enforcers[name] = e, e
	return e, nil
}

// addReferences gives the rules the keys that the table declares.
func (e *enforcer) addReferences(ctx *sql.Context) error {
	if e.rules.Schema != nil {
		return nil
	}
	schema := e.Table.Schema(ctx)
	e.rules.Schema = schema.Copy()
	for _, column := range e.rules.Schema {
		// A change of case alone is a change of the key.
		column.Type = scalar.ComparingExactly(column.Type)
		column.Nullable = true // the writer tests that, and knows which columns were left unread
	}
	for _, key := range e.Cascade.Keys {
		if !IsChild(key, e.Table.name) {
			continue
		}
		l, err := e.Table.Root.LinkOf(ctx, key)
		if err != nil {
			return err
		}
		reference := &plan.ForeignKeyReferenceHandler{ForeignKey: constraintOf(l.Resolved(), "")}
		if reference.RowMapper, err = e.mapper(ctx, l.Child, l.Parent, false); err != nil {
			return err
		}
		if isSelfReferential(key) {
			reference.SelfCols, reference.RowMapper.SourceSch = positionsByName(schema), scalar.ComparingAsSQL(schema)
		}
		e.rules.References = append(e.rules.References, reference)
	}
	return nil
}

// addActions gives the rules the keys that refer to the table, and does the same for all that their actions reach.
func (e *enforcer) addActions(ctx *sql.Context) error {
	if e.hasActions {
		return nil
	}
	e.hasActions = true
	var links []*Link
	for _, key := range e.Cascade.Keys {
		if !IsParent(key, e.Table.name) {
			continue
		}
		l, err := e.Table.Root.LinkOf(ctx, key)
		if err != nil {
			return err
		}
		links = append(links, l)
	}
	slices.SortFunc(links, inOrderOfActions)
	for i, l := range links {
		action, err := e.action(ctx, l)
		if err != nil {
			return err
		}
		if action.ForeignKey.OnDelete.IsEquivalentToRestrict() && !isSelfReferential(l.Key) &&
			e.Cascade.deleteReaches(links[:i], l.Child.Name) {
			restrictInTurn(&action)
		}
		e.rules.RefActions = append(e.rules.RefActions, action)
	}
	return nil
}

func (e *enforcer) action(ctx *sql.Context, l *Link) (action plan.ForeignKeyRefActionData, _ error) {
	key := constraintOf(l.Resolved(), "")
	if isSelfReferential(l.Key) { // as in MySQL, an update does not cascade into its own table
		key.OnUpdate = sql.ForeignKeyReferentialAction_Restrict
	}
	child, err := e.Cascade.enforcer(ctx, l.Child.Name)
	if err != nil {
		return action, err
	}
	changesChildren := !key.OnUpdate.IsEquivalentToRestrict() || !key.OnDelete.IsEquivalentToRestrict()
	if changesChildren {
		if err := cmp.Or(child.addReferences(ctx), child.addActions(ctx)); err != nil {
			return action, err
		}
	}
	mapper, err := e.mapper(ctx, l.Parent, l.Child, changesChildren)
	if err != nil {
		return action, err
	}
	children := mapper.Updater.(*finder)
	children.findsChildren = true
	if index := l.Parent.index(); l.Parent.isUniqueIn(index) && edits.MayHaveTwins(index) {
		children.parents = &finder{enforcer: e, end: l.Parent}
	}
	action = plan.ForeignKeyRefActionData{RowMapper: &mapper, Editor: &child.rules, ForeignKey: key}
	action.ChildParentMapping, err = plan.GetChildParentMapping(e.Table.Schema(ctx), child.Table.Schema(ctx), key)
	return action, err
}

// mapper leads from this table's end of a link to the rows at the other.
func (e *enforcer) mapper(ctx *sql.Context, own, other LinkEnd, readsRows bool) (_ plan.ForeignKeyRowMapper, err error) {
	e.columns = append(e.columns, own.Columns...)
	f := &finder{end: other, readsRows: readsRows}
	if other.Table != nil {
		if f.enforcer, err = e.Cascade.enforcer(ctx, other.Name); err != nil {
			return plan.ForeignKeyRowMapper{}, err
		}
		f.finders = append(f.finders, f)
	}
	return plan.ForeignKeyRowMapper{
		Index: anyIndex{}, Updater: f, SourceSch: e.Table.Schema(ctx), IndexPositions: own.Columns,
	}, nil
}

// insert, update and delete are the statement's own changes.
func (e *enforcer) insert(ctx *sql.Context, row sql.Row) error {
	for _, reference := range e.rules.References {
		if err := reference.CheckReference(ctx, row); err != nil {
			return cmp.Or(e.refuseDuplicate(ctx, row), err) // an upsert acts on a duplicate, whatever the row refers to
		}
	}
	return e.Insert(ctx, row)
}

func (e *enforcer) refuseDuplicate(ctx *sql.Context, values sql.Row) error {
	if err := e.OpenWriter(ctx); err != nil {
		return err
	}
	w := e.Writer
	row, err := w.Coder.Encode(ctx, values, layout.Row{})
	if err != nil {
		return err
	}
	if rival, err := w.Rows.Find(ctx, row.Key); err != nil {
		return err
	} else if rival.Exists() && !w.Table.Layout.Keyless {
		return w.Duplicate(ctx, w.Table.Layout.Primary, rival)
	}
	for _, index := range w.Indexes {
		if err := w.prepare(ctx, index, layout.Row{}, row); err != nil {
			return err
		}
	}
	return nil
}

func (e *enforcer) update(ctx *sql.Context, before, after sql.Row) error {
	current, err := e.begin(ctx, before)
	if current == nil {
		return err
	}
	after = after.Copy()
	for _, i := range e.columns {
		if order, err := e.rules.Schema[i].Type.Compare(ctx, before[i], after[i]); err == nil && order == 0 {
			after[i] = current[i]
		}
	}
	return e.Cascade.outcome(e.rules.Update(ctx, current, after, 1))
}

func (e *enforcer) delete(ctx *sql.Context, row sql.Row) (wasThere bool, _ error) {
	current, err := e.begin(ctx, row)
	if current == nil {
		return false, err
	}
	return true, e.Cascade.outcome(e.rules.Delete(ctx, current, 1))
}

// begin readies the change of a row. It returns the row with the present values of its keys' columns, which a cascade
// may have changed since the statement read it, or nil if it is gone.
func (e *enforcer) begin(ctx *sql.Context, row sql.Row) (sql.Row, error) {
	if err := cmp.Or(e.OpenWriter(ctx), e.addActions(ctx)); err != nil {
		return nil, err
	}
	e.Cascade.edits, e.Cascade.levels = 0, cascadeLevels{}
	l := e.Writer.Table.Layout
	stored, err := e.Writer.stored(ctx, row)
	if err != nil {
		return nil, err
	} else if !stored.Exists() {
		return nil, e.refuseMovedRow()
	}
	row = row.Copy()
	for _, i := range e.columns {
		if row[i], err = l.Columns[i].Codec.Decode(ctx, e.Writer.Storage, stored.At(l.Columns[i].Place)); err != nil {
			return nil, err
		}
	}
	return row, nil
}

// refuseMovedRow is for a row that is no longer under its key. That is harmless unless a cascade may have moved it.
func (e *enforcer) refuseMovedRow() error {
	if !e.hasMovedRows {
		return nil
	}
	return mysql.NewSQLError(mysql.ERNotSupportedYet, "42000",
		"a foreign key has changed the key of a row of %s that the statement also changes", e.Table.name)
}

// outcome hides the kind of an error that came halfway through a cascade. Under IGNORE the engine would otherwise go
// on, and keep the half.
func (c *cascade) outcome(err error) error {
	if err == nil || c.edits == 0 {
		return err
	}
	number, state := sql.CastSQLError(err).Num, ""
	switch _, isNumbered := errors.AsType[*mysql.SQLError](err); {
	case isNumbered:
		return err
	case sql.ErrForeignKeyDepthLimit.Is(err):
		number = numberCascadeTooDeep
	case number == mysql.ERDupEntry:
		number, state = numberCascadeDuplicate, "23000"
	case number == mysql.ERBadNullError:
		number = mysql.ERRowIsReferenced2
	case number == mysql.ERUnknownError:
		return err
	}
	return mysql.NewSQLError(number, state, "%v", err)
}

func (e *enforcer) Insert(ctx *sql.Context, row sql.Row) error {
	if err := e.OpenWriter(ctx); err != nil {
		return err
	}
	if err := e.Writer.insert(ctx, row); err != nil {
		return err
	}
	e.tellFinders()
	return nil
}

func (e *enforcer) Update(ctx *sql.Context, before, after sql.Row) error {
	if err := e.OpenWriter(ctx); err != nil {
		return err
	}
	isCascaded := e.Cascade.edits > 0
	if isCascaded {
		if err := e.admitCascaded(ctx, before, after); err != nil {
			return err
		}
	}
	if err := e.Writer.update(ctx, before, after); err != nil {
		return err
	}
	e.Cascade.edits++
	e.tellFinders()
	e.updatedFrom, e.updatedKey = before, append(e.updatedKey[:0], e.Writer.row.Key...)
	l := e.Writer.Table.Layout
	e.hasMovedRows = e.hasMovedRows || isCascaded && (l.Keyless || !slices.Equal(e.Writer.key, e.Writer.row.Key))
	return e.recheckSelfReferences(ctx, before, after)
}

// recheckSelfReferences catches a row that now refers to the key that it has just given up.
func (e *enforcer) recheckSelfReferences(ctx *sql.Context, before, after sql.Row) error {
	for _, action := range e.rules.RefActions {
		if action.Editor != &e.rules {
			continue
		}
		if changed, err := e.rules.ColumnsUpdated(ctx, action, before, after); err != nil {
			return err
		} else if !changed {
			continue
		}
		isOfKey := func(r *plan.ForeignKeyReferenceHandler) bool { return r.ForeignKey.Name == action.ForeignKey.Name }
		reference := e.rules.References[slices.IndexFunc(e.rules.References, isOfKey)]
		if err := reference.CheckReference(ctx, after); err != nil {
			return err
		}
	}
	return nil
}

// admitCascaded applies the table's rules to a row that an action has changed.
func (e *enforcer) admitCascaded(ctx *sql.Context, before, row sql.Row) error {
	for _, i := range e.columns {
		column := e.rules.Schema[i]
		if _, _, err := column.Type.Convert(ctx, row[i]); err != nil || wouldBeTrimmed(column.Type, row[i]) {
			return mysql.NewSQLError(mysql.ERRowIsReferenced2, "23000",
				"cannot update a parent row: its new key does not fit column %s of %s", column.Name, e.Table.name)
		}
	}
	if err := e.Writer.Coder.Regenerate(ctx, row, before); err != nil {
		return err
	}
	return e.Writer.Coder.Check(ctx, row)
}

func wouldBeTrimmed(typ sql.Type, value any) bool {
	text, _ := value.(string)
	return typ.Type() == sqltypes.Char && strings.HasSuffix(text, " ")
}

func (e *enforcer) Delete(ctx *sql.Context, row sql.Row) error {
	if err := e.OpenWriter(ctx); err != nil {
		return err
	}
	e.Cascade.edits++
	e.Cascade.levels.noteDelete(e, row)
	return e.Writer.delete(ctx, row)
}

func (e *enforcer) tellFinders() {
	for _, f := range e.finders {
		f.noteWritten(e.Writer.row)
	}
}

func positionsByName(schema sql.Schema) map[string]int {
	positions := make(map[string]int, len(schema))
	for i, column := range schema {
		positions[strings.ToLower(column.Name)] = i
	}
	return positions
}
