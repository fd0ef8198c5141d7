package table

import (
	"regexp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A row that a merge takes into a later schema needs values for the columns that were added. A constant default gives
// them. Otherwise only our own row knows what they were, and a required column may have no value at all.

var varyingDefault = regexp.MustCompile(`(?i)^(\(|current_timestamp|now|localtime)`)

// isRequired picks the columns that an INSERT must give. An ENUM has its first member for a default.
func isRequired(c *layout.Column) bool {
	return c.Default == "" && !c.Nullable && !c.Generated && !types.IsEnum(c.Codec.Type)
}

// recallAdded takes a row of base, and that row and its values as convert gave them. It replaces the values that cannot
// be worked out again by those of our row, and returns the row anew.
func (r *rowMerger) recallAdded(ctx *sql.Context, base, converted layout.Row, values sql.Row) (layout.Row, error) {
	to := r.ours.layout
	var unknown []int
	for i := range to.Columns {
		c := &to.Columns[i]
		if (isRequired(c) || !c.Generated && varyingDefault.MatchString(c.Default)) && sameColumn(to, i, r.base.layout) < 0 {
			unknown = append(unknown, i)
		}
	}
	if len(unknown) == 0 {
		return converted, nil
	}
	ours, _, err := r.findOurs(ctx, converted, layout.Row{})
	if err != nil || !ours.Exists() {
		r.dropInvented(r.base.layout, values)
		return converted, err
	}
	known, err := r.writer.coder.Decode(ctx, ours)
	if err != nil {
		return converted, err
	}
	for _, i := range unknown {
		values[i] = known[i]
	}
	converted, _, err = r.convert(ctx, r.base.layout, base, values)
	return converted, err
}

// dropInvented sets the required columns that from lacks to NULL, so that the row is refused if it is to be stored.
func (r *rowMerger) dropInvented(from *layout.Layout, values sql.Row) (dropped bool) {
	to := r.ours.layout
	for i := range to.Columns {
		if isRequired(&to.Columns[i]) && sameColumn(to, i, from) < 0 {
			values[i], dropped = nil, true
		}
	}
	return dropped
}
