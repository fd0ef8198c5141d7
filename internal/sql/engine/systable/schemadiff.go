package systable

import (
	"cmp"
	"regexp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// schemaDiff is the table function dolt_schema_diff. It has a row for each table whose definition or name differs.
func (c *call) schemaDiff() (*computedTable, error) {
	compared, tableName, err := c.comparison(false)
	if err != nil {
		return nil, err
	}
	list := func(ctx *sql.Context, _ Conditions, emit emitter) error {
		diffs, err := compared.diffs(ctx, c.host.Tx(), tableName)
		for i := 0; i < len(diffs) && err == nil; i++ {
			err = c.emitDefinitions(ctx, compared, diffs[i], emit)
		}
		return err
	}
	schema := texts("from_table_name", "to_table_name", "from_create_statement", "to_create_statement")
	return &computedTable{schema: schema, rows: emitting(list)}, nil
}

func (c *call) emitDefinitions(ctx *sql.Context, s step, diff *merge.Diff, emit emitter) error {
	relinked, err := diff.ForeignKeysChanged(ctx)
	if err != nil || !relinked && !diff.SchemaChanged() && diff.From.Name == diff.To.Name {
		return err
	}
	from, fromErr := c.createStatement(ctx, s.from, diff.From.Name)
	to, toErr := c.createStatement(ctx, s.to, diff.To.Name)
	if err := cmp.Or(fromErr, toErr); err != nil || from == to {
		return err
	}
	return emit(sql.Row{diff.From.Name, diff.To.Name, from, to})
}

var nextKeyOption = regexp.MustCompile(`(?m)^(\) ENGINE=InnoDB) AUTO_INCREMENT=\d+`)

// createStatement is what SHOW CREATE TABLE gives in a commit, without the next key. It is empty if the name is.
func (c *call) createStatement(ctx *sql.Context, at *commit.Commit, name string) (string, error) {
	if name == "" {
		return "", nil
	}
	analyzer := c.host.Analyzer()
	query := "SHOW CREATE TABLE " + naming.QuoteName(c.at.Database+"/"+at.Addr.String()) + "." + naming.QuoteName(name)
	node, _, _, flags, err := planbuilder.New(ctx, analyzer.Catalog, nil).Parse(query, nil, false)
	if err == nil {
		node, err = analyzer.Analyze(ctx, node, nil, flags)
	}
	if err != nil {
		return "", err
	}
	rows, err := analyzer.ExecBuilder.Build(ctx, node, nil)
	if err != nil {
		return "", err
	}
	shown, err := rows.Next(ctx)
	if err = cmp.Or(err, rows.Close(ctx)); err != nil {
		return "", err
	}
	text, _ := shown[1].(string)
	return nextKeyOption.ReplaceAllString(text, "$1") + ";", nil
}
