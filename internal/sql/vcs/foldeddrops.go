package vcs

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// These lines of a commit's message tell later merges of a drop that the commit's tables do not show.
const (
	addedAgainStart = "Dropped and added again: "
	columnLine      = addedAgainStart + "column %q of table %q"
	tableLine       = addedAgainStart + "table %q"
)

// addedAgainIn reads those lines of a message.
func addedAgainIn(message string) (columns []table.ColumnName) {
	seen := make(map[table.ColumnName]bool)
	for line := range strings.Lines(message) {
		if !strings.HasPrefix(line, addedAgainStart) {
			continue
		}
		var name table.ColumnName
		_, err := fmt.Sscanf(line, tableLine, &name.Table)
		if err != nil {
			_, err = fmt.Sscanf(line, columnLine, &name.Column, &name.Table)
		}
		if err == nil && !seen[name] {
			columns, seen[name] = append(columns, name), true
		}
	}
	return columns
}

func lineFor(name table.ColumnName) string {
	if name.Column == "" {
		return fmt.Sprintf(tableLine, name.Table)
	}
	return fmt.Sprintf(columnLine, name.Column, name.Table)
}

// foldedIn is addedAgainIn for a commit that may be a revert, whose usual message quotes that of the commit that it undoes.
func foldedIn(message string) (columns []table.ColumnName, undone bool) {
	for {
		quoted, isRevert := strings.CutPrefix(message, revertPrefix)
		inner, err := strconv.Unquote(quoted)
		if !isRevert || err != nil {
			// Dolt quotes a message as it is.
			return addedAgainIn(message), undone != strings.HasPrefix(message, revertPrefix+`"`)
		}
		message, undone = inner, !undone
	}
}

// withAddedAgain adds the lines that a message lacks.
func withAddedAgain(message string, columns []table.ColumnName) string {
	named, separator := addedAgainIn(message), "\n\n"
	for _, name := range columns {
		if !slices.Contains(named, name) {
			message += separator + lineFor(name)
			separator = "\n"
		}
	}
	return message
}

// fold commits on ours a root value that has the changes from base to theirs, without the commits that made them.
func (m merging) fold(
	ctx *sql.Context, base, ours, theirs *commit.Commit, root chunk.Addr, meta commit.Meta,
) (*commit.Commit, error) {
	branches, err := m.branches(ctx, base, ours, theirs)
	if err != nil {
		return nil, err
	}
	columns, err := branches.AddedAgain(ctx, m.historyStore(), root)
	if err != nil {
		return nil, err
	}
	meta.Message = withAddedAgain(meta.Message, columns)
	meta.Origin.From, meta.Origin.To = base.Addr, theirs.Addr
	return m.commit(ctx, root, meta, ours)
}
