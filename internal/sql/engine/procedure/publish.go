package procedure

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/vcs"
)

func (c *call) publish() (sql.Row, error) {
	const usage = "revision, branch, ['--tables=a,b'], ['-m', message], ['--author', 'Name <email>']"
	signing, lists := c.signing(), c.StringArray("tables", nil, "")
	names, err := c.Read(2, 2, usage)
	if err != nil {
		return nil, err
	}
	publication := vcs.Publication{Revision: names[0], Branch: names[1]}
	for _, list := range *lists {
		// A script whose list came out empty must not publish everything.
		if list == "" {
			return nil, c.Misuse("--tables names no table", usage)
		}
		for name := range strings.SplitSeq(list, ",") {
			publication.Tables = append(publication.Tables, strings.TrimSpace(name))
		}
	}
	if publication.Meta, err = signing(); err != nil {
		return nil, err
	}
	tx, err := c.tx()
	if err != nil {
		return nil, err
	}
	head, err := publication.Make(c.ctx, tx, c.at)
	return sql.Row{head.String()}, err
}
