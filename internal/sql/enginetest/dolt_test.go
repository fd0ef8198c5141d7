package enginetest

import (
	"bytes"
	"database/sql"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// client is one connection to a MySQL server, which it makes again if the server drops it.
type client struct{ *sql.DB }

func (c client) ask(query string) (lines []string, err error) {
	rows, err := c.Query(query)
	if err != nil {
		return nil, err
	}
	defer func() { _ = rows.Close() }()
	columns, _ := rows.Columns()
	cells, targets := make([][]byte, len(columns)), make([]any, len(columns))
	for i := range cells {
		targets[i] = &cells[i]
	}
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return nil, err
		}
		lines = append(lines, line(cells))
	}
	return lines, rows.Err()
}

// serveDolt starts Dolt's SQL server on loopback, for the databases in its directory.
func serveDolt(t testing.TB, dolt dolttest.Dolt) client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	server := dolt.Command("sql-server", "--host", "127.0.0.1", "--port",
		strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return connect(t, listener.Addr().String())
}

func connect(t testing.TB, address string) client {
	config := mysql.NewConfig()
	config.Addr, config.User, config.Logger = address, "root", &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	db := sql.OpenDB(connector)
	db.SetMaxOpenConns(1)
	t.Cleanup(func() { _ = db.Close() })
	require.Eventually(t, func() bool { return db.Ping() == nil }, time.Minute, 20*time.Millisecond)
	return client{db}
}

// push makes Dolt write its current branch to a directory.
func push(t *testing.T, dolt asker) (dir string) {
	dir = t.TempDir()
	must(t, dolt, "CALL dolt_commit('-A', '--allow-empty', '-m', 'Write the tables')",
		fmt.Sprintf("CALL dolt_remote('add', '%s', 'file://%s')", filepath.Base(dir), dir),
		fmt.Sprintf("CALL dolt_push('%s', 'main')", filepath.Base(dir)))
	return dir
}

// load gives the store in dir to a new engine, as the database atlas.
func load(t *testing.T, dir string) *database {
	store, err := tablefile.OpenDir(dir)
	require.NoError(t, err)
	defer func() { _ = store.Close() }()
	refs, err := store.Refs(t.Context())
	require.NoError(t, err)
	d := newDatabase(t)
	require.NoError(t, d.node.Load(t.Context(), store, "atlas", refs))
	must(t, d, "USE atlas")
	return d
}

func (d *database) head(t *testing.T) chunk.Addr {
	addr, err := chunk.ParseAddr(answer(d, "SELECT hashof('main')", true)[0])
	require.NoError(t, err)
	return addr
}

// export has Dolt clone our main branch as the database atlas, and check it.
func export(t *testing.T, d *database, dolt dolttest.Dolt) dolttest.Dolt {
	head, scratch, dir := d.head(t), dolttest.NewMemory(), t.TempDir()
	refs, err := tree.Source{}.Empty(tree.Addresses()).SetAddrs(t.Context(), scratch,
		map[string]chunk.Addr{"refs/heads/main": head})
	require.NoError(t, err)
	root := serial.EncodeStoreRoot(refs.Root.Bytes())
	rootAddr := serial.Format{}.Hash(root)

	var file bytes.Buffer
	var addrs []chunk.Addr
	writer := tablefile.NewWriter(&file)
	for _, c := range append(dolttest.Reach(t, d.node, head), chunk.Chunk{Addr: rootAddr, Data: root}) {
		addrs = append(addrs, c.Addr)
		require.NoError(t, writer.Add(c.Addr, chunk.Pack(c.Data)))
	}
	require.NoError(t, writer.Finish())
	id := tablefile.ID(addrs)
	manifest := fmt.Sprintf("5:__DOLT__:%s:%[1]s:%s:%s:%d", rootAddr, chunk.Addr{}, id, len(addrs))
	require.NoError(t, os.WriteFile(filepath.Join(dir, id.String()), file.Bytes(), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "manifest"), []byte(manifest), 0o600))

	dolt.Run("clone", "file://"+dir, "atlas")
	require.Contains(t, dolt.In("atlas").Run("fsck"), "No problems found")
	return dolt
}

// trees identifies every byte of a table's rows and indexes.
func trees(t *testing.T, d *database, table string) []chunk.Addr {
	head, err := commit.Load(t.Context(), d.node, d.head(t))
	require.NoError(t, err)
	root, err := commit.LoadRoot(t.Context(), tree.Source{Chunks: d.node}, head.Root)
	require.NoError(t, err)
	addr, err := root.Tables.Addr(t.Context(), table)
	require.NoError(t, err)
	data, err := d.node.Get(t.Context(), addr)
	require.NoError(t, err)
	message, err := serial.DecodeTable(data)
	require.NoError(t, err)
	return []chunk.Addr{serial.Format{}.Hash(message.Rows), serial.Format{}.Hash(message.Indexes)}
}
