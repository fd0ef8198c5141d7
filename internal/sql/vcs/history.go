package vcs

import (
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// History reads commits and their ancestors. The transaction must have resolved a name already.
func (t *Tx) History() tree.Source { return t.source() }

// Committed reads the tables of commits, without the transaction's edits. It must have resolved a name already.
func (t *Tx) Committed() table.Store { return table.Store{Cache: t.repo.tables, Chunks: t.chunks()} }
