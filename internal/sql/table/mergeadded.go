package table

import (
	"regexp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A row that a merge takes into a later schema needs values for the columns that were added. A constant default gives
// them. Otherwise only our own row knows what they were, and a required column may have no value at all.

var (
	varyingCall = regexp.MustCompile(`(?i)\b(current_(timestamp|date|time)|localtime(stamp)?|utc_(timestamp|date|time))\b|` +
		`\b(now|sysdate|curdate|curtime|uuid|uuid_short|rand|random_bytes)\(|\bunix_timestamp\(\)`)
	quoted = regexp.MustCompile("'[^']*'|\"[^\"]*\"|`[^`]*`")
)

// hasVaryingDefault picks the columns whose default gives another value each time.
func hasVaryingDefault(c *layout.Column) bool {
	return !c.Generated && varyingCall.MatchString(quoted.ReplaceAllString(c.Default, ""))
}

// isRequired picks the columns that an INSERT must give. An ENUM has its first member for a default.
func isRequired(c *layout.Column) bool {
	return c.Default == "" && !c.Nullable && !c.Generated && !types.IsEnum(c.Codec.Type)
}

// recallAdded takes a row of base, and that row and its values as complete gave them. It returns the row with our values
// where a default varies, so that those do not look like an edit. values are then for their row: they also get ours of
// the required columns, which the row of base must not, as that would hide an edit.
func (r *rowMerger) recallAdded(ctx *sql.Context, base carried, converted layout.Row, values sql.Row) (layout.Row, error) {
	to := r.ours.layout
	var varying, required []int
	for i := range to.Columns {
		switch c := &to.Columns[i]; {
		case sameColumn(to, i, r.base.layout) >= 0:
		case isRequired(c):
			required = append(required, i)
		case c.Default != "" && hasVaryingDefault(c):
			varying = append(varying, i)
		}
	}
	if len(varying)+len(required) == 0 {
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
	for _, i := range varying {
		values[i] = known[i]
	}
	converted, _, err = base.complete(ctx, values)
	for _, i := range required {
		values[i] = known[i]
	}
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
