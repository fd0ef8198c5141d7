package table

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// checkWritable readies the root for a change to a table, or refuses one that could not be kept correct.
func (r *Root) checkWritable(ctx *sql.Context, name string, table *Contents) error {
	if err := r.MakeWritable(); err != nil {
		return err
	}
	if IsSystemTable(name) {
		return fmt.Errorf("table %s is read-only", name)
	}
	reason, err := r.unwritable(ctx, name, table)
	if reason != "" {
		return fmt.Errorf("table %s is read-only here, since it has %s; change it in Dolt and push it. "+
			"A trigger or a full-text index can be dropped here, with DROP TRIGGER or DROP INDEX", name, reason)
	}
	return err
}

func (r *Root) unwritable(ctx *sql.Context, name string, table *Contents) (reason string, err error) {
	if table != nil { // one that cannot be read can only be dropped, which what lies in it does not hinder
		if reason, err := r.Unmergeable(ctx, table); reason != "" || err != nil {
			return reason, err
		}
	}
	triggers, err := r.Triggers(ctx)
	for _, trigger := range triggers {
		if on := TableOfTrigger(ctx, trigger); on == "" || strings.EqualFold(on, name) {
			return "a trigger (" + trigger.Name + ")", nil
		}
	}
	return "", err
}

// Unmergeable has the reasons that lie in the table itself. They also stop a merge, which fires no triggers.
func (r *Root) Unmergeable(ctx *sql.Context, table *Contents) (reason string, err error) {
	if reason := table.Layout.Unwritable(); reason != "" {
		return reason, nil
	}
	unsettled, err := r.hasArtifacts(ctx, table.Artifacts)
	if unsettled {
		reason = artifactsInWords
	}
	return reason, err
}

const artifactsInWords = "conflicts or constraint violations from a merge"

// hasArtifacts takes the root of a table's, which may be zero.
func (r *Root) hasArtifacts(ctx *sql.Context, artifacts chunk.Addr) (bool, error) {
	if artifacts.IsZero() {
		return false, nil
	}
	data, err := r.Storage.Source.Chunks.Get(ctx, artifacts)
	if err != nil {
		return false, err
	}
	commits, err := serial.Format{}.Children(nil, data) // every artifact names one
	return len(commits) > 0, err
}

// TableOfTrigger is empty if the definition cannot be read.
func TableOfTrigger(ctx *sql.Context, trigger Program) string {
	options := sql.NewSqlModeFromString(trigger.SqlMode).ParserOptions()
	if limits.CheckRuns(trigger.CreateStatement, options.AnsiQuotes) != nil {
		return ""
	}
	statement, err := sqlparser.ParseWithOptions(ctx, trigger.CreateStatement, options)
	create, ok := statement.(*sqlparser.DDL)
	if err != nil || !ok {
		return ""
	}
	return create.Table.Name.String()
}
