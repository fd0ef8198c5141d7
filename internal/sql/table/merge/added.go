package merge

import (
	"errors"
	"regexp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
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

// isRequired picks the columns that an INSERT must give. An ENUM is one too: its first member is no default that anyone chose.
func isRequired(c *layout.Column) bool { return c.Default == "" && !c.Nullable && !c.Generated }

// startLayout gives the columns that a side has added the defaults that they had then. It lists those of
// which that is not known, or no longer suits the table. They start as NULL.
func (r *rowMerger) startLayout(ctx *sql.Context, l *layout.Layout, k kinship) (_ *layout.Layout, unknown []int, _ error) {
	for i, life := range k.columns {
		if c := &l.Columns[i]; !life.born || k.sources[i] >= 0 || c.Generated || life.start == startOf(c) {
			continue
		}
		earlier, err := withStart(l, i, life.start)
		if err == nil && (life.start == UnknownStart || !r.suitsDefault(ctx, earlier, i)) {
			earlier, err = withStart(l, i, nullDefault)
			unknown = append(unknown, i)
		}
		if l = earlier; err != nil {
			return nil, nil, err
		}
	}
	return l, unknown, ctx.Err()
}

func (r *rowMerger) suitsDefault(ctx *sql.Context, l *layout.Layout, at int) bool {
	coder := coding.NewCoder(l, r.name, &r.root.Storage)
	rules, err := coder.LoadRules(ctx)
	if err == nil && rules.Inputs[at] == nil {
		_, err = coder.Default(ctx, at, make(sql.Row, len(l.Columns)))
	}
	return err == nil
}

func withStart(l *layout.Layout, position int, start string) (*layout.Layout, error) {
	return redefine(l, func(i int, c *serial.Column) {
		if i == position && start == nullDefault {
			c.Default, c.Nullable = "", true
		} else if i == position {
			c.Default, c.Nullable = start, start != ""
		}
	})
}

// freshLayout gives a required column that a side has added the constant default that it had then, as Django's AddField
// leaves it. That is what the migration would have given any other row, unless it was only there until the column was filled.
func (r *rowMerger) freshLayout(ctx *sql.Context, side *table.Contents, k *kinship) (*layout.Layout, error) {
	l := side.Layout
	start, _, err := r.startLayout(ctx, l, *k)
	for i := 0; i < len(k.columns) && err == nil; i++ {
		first := &start.Columns[i]
		if k.sources[i] >= 0 || !isRequired(&l.Columns[i]) || first.Default == "" || hasVaryingDefault(first) {
			continue
		}
		isKept := first.Default == firstValueOf(&l.Columns[i]) // which an INSERT still gets
		if !isKept {
			isKept, err = keepsAnyRow(ctx, r.root, k.columns[i].bornInto, side)
		}
		if isKept {
			isKept, err = r.keepsStart(ctx, side, coding.NewCoder(start, r.name, &r.root.Storage), i)
		}
		if isKept && err == nil {
			l, err = withStart(l, i, first.Default)
		}
	}
	return l, err
}

// keepsAnyRow reports whether a table still has a row of an earlier version, which may be nil. An UPDATE of no rows leaves
// no trace, so only such a row can show that a column was not filled.
func keepsAnyRow(ctx *sql.Context, r *table.Root, old, later *table.Contents) (bool, error) {
	if old == nil || old.Count == 0 || later.Count == 0 {
		return false, nil
	} else if old.Layout.Keyless || !ordersAlike(old.Layout, later.Layout) {
		return true, nil
	}
	hasKey, _, err := sharesRows(ctx, r, old, later)
	return hasKey, err
}

var errFilled = errors.New("a row has another value than the column began with")

// keepsStart reports whether every row of a side still has a column's first default. One that has not may have been filled by
// an UPDATE of the migration, which would have given another side's row some other value too.
func (r *rowMerger) keepsStart(ctx *sql.Context, side *table.Contents, start *coding.Coder, at int) (bool, error) {
	want, err := start.Default(ctx, at, make(sql.Row, len(start.Layout.Columns)))
	if err != nil {
		return false, err
	}
	own := coding.NewCoder(side.Layout, r.name, &r.root.Storage)
	err = r.root.EachRow(ctx, side, func(row layout.Row) error {
		value, err := cell{own, at, row}.value(ctx)
		if err == nil && !coding.IsSameValue(ctx, value, want) {
			return errFilled
		}
		return err
	})
	if errors.Is(err, errFilled) {
		return false, nil
	}
	return err == nil, err
}

func (r *rowMerger) coderOf(l *layout.Layout) *coding.Coder {
	if l == r.ours.Layout {
		return r.writer.Coder
	}
	return coding.NewCoder(l, r.name, &r.root.Storage)
}

func (r *rowMerger) findStart(ctx *sql.Context) error {
	start, unknown, err := r.startLayout(ctx, r.ours.Layout, r.byUs)
	if err == nil {
		r.start, r.unstarted = r.coderOf(start), unknown
	}
	return err
}

// findFresh waits for a row that needs it, since it may read all of ours.
func (r *rowMerger) findFresh(ctx *sql.Context) error {
	if r.fresh != nil {
		return nil
	}
	fresh, err := r.freshLayout(ctx, r.ours, &r.byUs)
	if err == nil {
		r.fresh = r.coderOf(fresh)
	}
	return err
}

// recallAdded takes a row of base, and that row and its values as convert gave them. It returns the row with our values
// where a default varies, so that those do not look like an edit. values are then for their row: they also get ours of
// the required columns, which the row of base must not, as that would hide an edit.
func (r *rowMerger) recallAdded(ctx *sql.Context, base, converted layout.Row, values sql.Row) (layout.Row, error) {
	to := r.ours.Layout
	var varying, required []int
	for i := range to.Columns {
		switch c, start := &to.Columns[i], &r.start.Layout.Columns[i]; {
		case sameColumn(to, i, r.base.Layout) >= 0:
		case start.Default != "" && hasVaryingDefault(start):
			varying = append(varying, i)
		case isRequired(c) || startOf(start) != startOf(c) && !c.Nullable:
			required = append(required, i)
		}
	}
	if len(varying)+len(required) == 0 {
		return converted, nil
	}
	ours, _, err := r.findOurs(ctx, converted, layout.Row{})
	if err != nil {
		return converted, err
	} else if !ours.Exists() {
		if err := r.findFresh(ctx); err != nil {
			return converted, err
		}
		err = r.fresh.Compute(ctx, values, required)
		r.dropInvented(r.base.Layout, values)
		return converted, err
	}
	known, err := r.writer.Coder.Decode(ctx, ours)
	if err != nil {
		return converted, err
	}
	for _, i := range varying {
		values[i] = known[i]
	}
	converted, _, err = r.convert(ctx, r.base.Layout, r.start, base, values)
	for _, i := range required {
		values[i] = known[i]
	}
	return converted, err
}

// dropInvented sets the required columns that from lacks to NULL, so that the row is refused if it is to be stored.
func (r *rowMerger) dropInvented(from *layout.Layout, values sql.Row) (dropped bool) {
	to := r.fresh.Layout
	for i := range to.Columns {
		if isRequired(&to.Columns[i]) && sameColumn(to, i, from) < 0 {
			values[i], dropped = nil, true
		}
	}
	return dropped
}

// placeholders has, by tag, the value that every old row got in a new column, and that no new row may be given.
type placeholders map[uint64]any

// withPlaceholders takes the versions of a row that one side has deleted, in our layout. If the other side's has only got
// placeholders, it returns that as the base, so that the delete meets no edit.
func (r *rowMerger) withPlaceholders(ctx *sql.Context, base, ours, theirs layout.Row) (layout.Row, error) {
	kept, keeper := ours, r.ours.Layout
	if theirs.Exists() {
		kept, keeper = theirs, r.theirs.Layout
	}
	for i, c := range r.ours.Layout.Columns {
		isSame, err := r.writer.Coder.Same(ctx, i, base, kept)
		if err != nil {
			return base, err
		} else if isSame || c.Generated || sameColumn(r.ours.Layout, i, keeper) < 0 {
			continue
		}
		want, isPlaceholder := r.placeholders[c.Tag]
		if value, err := (cell{r.writer.Coder, i, kept}).value(ctx); err != nil || !isPlaceholder || !coding.IsSameValue(ctx, value, want) {
			return base, err
		}
	}
	return kept, nil
}
