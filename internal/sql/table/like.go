package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

// DefineLike gives a new table the definition of another, without its foreign keys. The engine's copy would lack the
// lengths of prefixes, and all checks of a table with a virtual column.
func (t *Table) DefineLike(ctx *sql.Context, model *Table) error {
	d := model.CurrentLayout().Definition()
	tags, columns := make(map[uint64]uint64), d.Columns
	d.Columns = nil
	for _, column := range columns {
		tags[column.Tag] = d.NewTag(t.name, &sql.Column{Name: column.Name})
		column.Tag = tags[column.Tag]
		d.Columns = append(d.Columns, column)
	}
	retag := func(old []uint64) {
		for i := range old {
			old[i] = tags[old[i]]
		}
	}
	retag(d.PrimaryKey)
	for _, index := range d.Indexes {
		retag(index.Tags)
	}
	checks := d.Checks
	d.Checks = nil
	for _, check := range checks {
		d.Checks = append(d.Checks, serial.Check{
			Name: unusedCheckName(d, t.name, check.Expression), Expression: check.Expression, Enforced: check.Enforced,
		})
	}
	table, err := t.writable(ctx)
	if err != nil {
		return err
	}
	return t.rewrite(ctx, table, d)
}
