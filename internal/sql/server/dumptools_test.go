package server

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// lapsingNode serves only the reads that accept an outdated view while it is stale, such as that of USE.
type lapsingNode struct {
	*repotest.Node
	isStale *atomic.Bool
}

func (n lapsingNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if n.isStale.Load() && need.MaxOutdated == 0 {
		return nil, repo.ErrStale
	}
	return n.Node.Read(ctx, need)
}

func (s testServer) dialAs(t *testing.T, program, library string) rawClient {
	counted := func(text string) string { return string([]byte{byte(len(text))}) + text }
	c, _ := s.dialRawWith(t, utf8mb4Collation, mysql.CapabilityClientConnAttr,
		counted(counted("program_name")+counted(program)+counted("_client_name")+counted(library)))
	return c
}

func TestADumpToolThatCannotListTheTablesFailsWhereItLooks(t *testing.T) {
	const stale, ok = "^error 1297", `^\x00`
	node := lapsingNode{newNode(t), new(atomic.Bool)}
	server := serve(t, Options{Node: node})
	server.withTable()
	for program, want := range map[string]string{"mysqldump": stale, "mariadb-dump": stale, "mysql": ok} {
		for _, listing := range []string{"show tables", "SHOW FULL TABLES", "SHOW TABLES LIKE '%'", "SHOW CREATE DATABASE IF NOT EXISTS db"} {
			c := server.dialAs(t, program, "libmariadb")
			assert.Regexp(t, ok, c.ask(mysql.ComInitDB, "db"))
			node.isStale.Store(true)
			assert.Regexp(t, want, c.ask(mysql.ComInitDB, "db"), program)
			assert.Regexp(t, stale, c.ask(mysql.ComQuery, listing))
			node.isStale.Store(false)
			assert.Regexp(t, want, c.ask(mysql.ComQuery, "UNLOCK TABLES"), program)
		}
	}
}

func TestMySQLsDumpOfAllDatabasesIsRefusedIfItWouldBeEmpty(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	admin := server.withTable()
	list := func(library string) string {
		c := server.dialAs(t, "mysqldump", library)
		return c.rows(c.ask(mysql.ComQuery, "SHOW DATABASES"))
	}
	knownbug.Open(t, "mysqldump-refuses-all-databases", "error 1235", func(t require.TestingT) {
		assert.Contains(t, list("libmysql"), "\x05mysql")
	})
	assert.Contains(t, list("libmariadb"), "\x02db")
	admin.must("CREATE DATABASE mysql")
	assert.Contains(t, list("libmysql"), "\x02db")
}
