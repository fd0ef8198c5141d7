package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/fulltext"
)

var _ fulltext.Index = (*index)(nil)

// FullTextTableNames implements fulltext.Index. The engine searches those tables by itself.
func (ix *index) FullTextTableNames(*sql.Context) (fulltext.IndexTableNames, error) {
	names := ix.index.FullTextInfo.Tables
	return fulltext.IndexTableNames{
		Config: names[0], Position: names[1], DocCount: names[2], GlobalCount: names[3], RowCount: names[4],
	}, nil
}

// FullTextKeyColumns implements fulltext.Index.
func (ix *index) FullTextKeyColumns(*sql.Context) (fulltext.KeyColumns, error) {
	info := ix.index.FullTextInfo
	key := fulltext.KeyColumns{Name: info.KeyName, Type: fulltext.KeyType(info.KeyType)}
	for _, position := range info.KeyPositions {
		key.Positions = append(key.Positions, int(position))
	}
	return key, nil
}
