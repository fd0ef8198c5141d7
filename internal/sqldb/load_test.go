package sqldb

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLoadData(t *testing.T) {
	const csv = `FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"'`
	server := serve(t, Options{Node: newNode(t), Limits: Limits{MaxPacket: 1 << 10}})
	c := server.withTable()
	c.must("CALL dolt_checkout('-b', 'Import')", "CREATE TABLE places (id INT PRIMARY KEY, name VARCHAR(20), size INT DEFAULT 7)")
	for _, load := range []struct{ name, file, clauses, want string }{
		{"tabs", "1\ta\\tb\t2\n2\t\\N\t\\N\n3\tNULL\t\n", "", "1,a\tb,2; 2,-,NULL; 3,NULL,NULL"},
		{"spreadsheet", "\ufeff1,Zürich,2\r\n\r\n2,\"a \"\"b\"\",\r\nc\",3", csv, "1,Zürich,2; 2,a \"b\",\r\nc,3"},
		{"null word", "1,NULL,2\n2,\"NULL\",3\n", csv + " LINES TERMINATED BY '\\r\\n'", "1,-,2; 2,NULL,3"},
		{"utf-16", "\xff\xfe1\x00,\x00\xfc\x00,\x002\x00", csv, "1,ü,2"},
		{"latin1", "1,Z\xfcrich,2\n", "CHARACTER SET latin1 " + csv, "1,Zürich,2"},
		{"columns", "name,id\nx,1\n", csv + " IGNORE 1 LINES (name, id)", "1,x,7"},
		{"variables", "1,skip,4\n", csv + " (id, @name, @size) SET size = @size * 2, name = CONCAT('n', id)", "1,n1,8"},
		{"prefix", "junk\n>1;a;2|>2;b;3|", "FIELDS TERMINATED BY ';' LINES STARTING BY '>' TERMINATED BY '|'", "1,a,2; 2,b,3"},
		{"duplicates", strings.Repeat("1,a,2\n", 20_000), csv, "1,a,2"},
		{"wrong separator", "1;a;2\n", csv, "error: line 1 of the file has 1 fields, not 3"},
		{"wrong encoding", "1,a,2\n2,Z\xfcrich,2\n", csv, "error: line 2 of the file: column name"},
		{"header", "id,name,size\n" + strings.Repeat("1,a,2\n", 20_000), csv, "error: line 1 of the file: column id"},
		{"blank number", "1, ,  \n", csv, "1, ,NULL"},
		{"dash for a number", "1,a,-\n", csv, `error: column size: "-" is not a number`},
		{"empty key", ",,\n", csv, "error: column id has no value"},
		{"carriage returns", "id,name,size\r1,a,2\r", csv + " IGNORE 1 LINES", "error: lines end in CR"},
		{"open quote", "1,a,2\n2,\"b,3\n", csv, "error: line 2 of the file: a quoted field is never closed"},
	} {
		mysql.RegisterReaderHandler(load.name, func() io.Reader { return strings.NewReader(load.file) })
		// The driver closes its connection after a load that fails.
		answer := server.connect("db").ask("LOAD DATA LOCAL INFILE 'Reader::" + load.name + "' INTO TABLE `db/Import`.places " + load.clauses)
		mysql.DeregisterReaderHandler(load.name)
		rows := c.ask("SELECT id, IFNULL(name, '-'), size FROM places")
		if cause, fails := strings.CutPrefix(load.want, "error: "); fails {
			assert.Contains(t, answer, cause, load.name)
			assert.Empty(t, rows, load.name)
		} else {
			assert.Equal(t, load.want, answer+rows, load.name)
		}
		c.must("TRUNCATE places")
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestLoadThatIsCutOffLoadsNothing(t *testing.T) {
	for _, encryption := range []string{"false", "skip-verify"} {
		server := serve(t, Options{Node: newNode(t), TLS: selfSigned()})
		c := server.withTable()
		loader, err := server.dial(func(c *mysql.Config) { c.TLSConfig = encryption })
		require.NoError(t, err)
		mysql.RegisterReaderHandler("whole", func() io.Reader { return strings.NewReader("3\t30\n") })
		loader.must("LOAD DATA LOCAL INFILE 'Reader::whole' INTO TABLE db.t")

		// The driver closes its connection when the context ends.
		ctx, hangUp := context.WithCancel(t.Context())
		mysql.RegisterReaderHandler("half", func() io.Reader {
			return io.MultiReader(strings.NewReader("4\t40\n"), readerFunc(func([]byte) (int, error) {
				hangUp()
				eventually(t, func() bool { return server.Stats().Connections == 1 })
				return 0, io.EOF
			}))
		})
		_, err = loader.ExecContext(ctx, "LOAD DATA LOCAL INFILE 'Reader::half' INTO TABLE db.t")
		require.Error(t, err)
		c.expect("SELECT id FROM t", "1; 2; 3")
	}
}
