package server

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestLoadData(t *testing.T) {
	const csv = `FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"'`
	server := serve(t, Options{Node: newNode(t), Limits: Limits{MaxPacket: 1 << 10}})
	c := server.withTable()
	c.must("CALL dolt_checkout('-b', 'Import')",
		"CREATE TABLE places (id INT PRIMARY KEY, name VARCHAR(20), size INT DEFAULT 7)")
	for _, load := range []struct{ name, file, clauses, want string }{
		{"tabs", "1\ta\\tb\t2\n2\t\\N\t\\N\n3\tNULL\t\n", "", "1,a\tb,2; 2,-,NULL; 3,NULL,NULL"},
		{"spreadsheet", "\ufeff1,Zürich,2\r\n\r\n2,\"a \"\"b\"\",\r\nc\",3", csv, "1,Zürich,2; 2,a \"b\",\r\nc,3"},
		{"null word", "1,NULL,2\n2,\"NULL\",3\n", csv + " LINES TERMINATED BY '\\r\\n'", "1,-,2; 2,NULL,3"},
		{"utf-16", "\xff\xfe1\x00,\x00\xfc\x00,\x002\x00", csv, "1,ü,2"},
		{"latin1", "1,Z\xfcrich,2\n", "CHARACTER SET latin1 " + csv, "1,Zürich,2"},
		{"columns", "name,id\nx,1\n", csv + " IGNORE 1 LINES (name, id)", "1,x,7"},
		{"variables", "1,skip,4\n", csv + " (id, @name, @size) SET size = @size * 2, name = CONCAT('n', id)", "1,n1,8"},
		{
			"prefix", "junk\n>1;a;2|>2;b;3|", "FIELDS TERMINATED BY ';' LINES STARTING BY '>' TERMINATED BY '|'",
			"1,a,2; 2,b,3",
		},
		{"open quote in the header", "\"id\",\"name\" \n1,\"a\",2\n2,b,3\n", csv + " IGNORE 1 LINES", "1,a,2; 2,b,3"},
		{"no prefix in the header", "id\n>1,a,2\n", csv + " LINES STARTING BY '>' IGNORE 1 LINES", "1,a,2"},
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
		answer := server.connect("db").ask("LOAD DATA LOCAL INFILE 'Reader::" + load.name +
			"' INTO TABLE `db/Import`.places " + load.clauses)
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

func TestLoadDataJudgesWholeRows(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	const plain = "id INT PRIMARY KEY, pop SMALLINT, name VARCHAR(3) NOT NULL DEFAULT 'x'"
	for _, load := range []struct{ table, file, lists, want string }{
		{plain, "1,5\n2,70000\n", "(id, @p) SET pop = @p", "error: 1264: line 2 of the file: column pop"},
		{plain, "1,5\n2,700\n", "(id, @p) SET pop = @p * 100", "error: line 2 of the file: column pop"},
		{plain, "1,abcd\n", "(id, @p) SET name = UPPER(@p)", "error: 1406: line 1 of the file: column name"},
		{plain, "1,\n", "(id, @p) SET name = NULLIF(@p, '')", "error: line 1 of the file: column name has no value"},
		{plain, "1,5\n2\n", "(id, @p) SET pop = @p", "error: line 2 of the file has 1 fields, not 2"},
		{plain, "1,5\n2,6,7\n", "(id, @p) SET pop = @p", "error: line 2 of the file has 3 fields, not 2"},
		{plain, "1,5,a,b\n", "SET name = 'y'", "error: line 1 of the file has 4 fields, not 3"},
		{plain, "1,5,a\n", "SET name = 'y'", "1,5,y"},
		{plain, "1,5\n\n2,\n", "(id, @p) SET pop = @p", "1,5,x; 2,NULL,x"},
		{plain, "1,5\n", "(id, @p) SET pop = @p / 3", "1,2,x"},
		{plain, "a,4\n", "(name, id) SET pop = id * 2", "4,8,a"},
		{plain, "4\n", "(id) SET name = CONCAT(name, id), pop = LENGTH(name)", "4,2,x4"},
		{plain, "7,1\n", "(@a, @b) SET pop = @a, id = @b", "1,7,x"},
		{plain, "a,b,1,c,9\n", "(@a, @a, id, @a, pop) SET pop = pop + 1", "1,10,x"},
		{plain, "1,2\n", "(id, @k) SET pop = (SELECT v FROM t WHERE t.id = @k)", "error: cannot have a subquery"},
		{plain + ", CHECK (pop > 0)", "1,5,a\n2,-1,b\n", "", "error: 3819: line 2 of the file"},
		{plain + ", CHECK (pop > 0)", "1,5,a\n1,6,b\n2,\\N,c\n", "", "1,5,a; 2,NULL,c"},
		{plain + ", CHECK (name <> 'x')", "1,5\n", "(id, pop)", "error: 3819: line 1 of the file"},
		{plain + ", CHECK (pop > 0) NOT ENFORCED", "1,-5,a\n", "", "1,-5,a"},
		{"id INT PRIMARY KEY, n INT NOT NULL", "1\n", "(id)", "error: n"},
		{"id INT PRIMARY KEY, g TINYINT AS (id * 2) STORED", "1\n100\n", "(id)", "error: line 2 of the file"},
		{"id INT PRIMARY KEY, g INT AS (id * 2) STORED, d INT DEFAULT (id + 1)", "4\n", "(@a) SET id = @a", "4,8,5"},
		{"id INT PRIMARY KEY, g INT AS (id * 2) STORED", "4,1\n5,\n", "", "4,8; 5,10"},
		{"kind ENUM('b', 'a'), label TEXT", "a\n", "(kind) SET label = kind", "a,a"},
		{"y YEAR, d DOUBLE(3,1)", "0000,1.26\n", "", "0,1.3"},
		{"id INT PRIMARY KEY AUTO_INCREMENT, n INT", "4\n5\n", "(@a) SET n = @a", "1,4; 2,5"},
		{
			"id INT PRIMARY KEY, p POINT SRID 4326", "1\n", "(id) SET p = POINT(1, 2)",
			"error: line 1 of the file: column p",
		},
	} {
		c.must("DROP TABLE IF EXISTS l", "CREATE TABLE l ("+load.table+")")
		mysql.RegisterReaderHandler("rows", func() io.Reader { return strings.NewReader(load.file) })
		answer := server.connect("db").ask(
			"LOAD DATA LOCAL INFILE 'Reader::rows' INTO TABLE l FIELDS TERMINATED BY ',' " + load.lists)
		rows := c.ask("SELECT * FROM l")
		if cause, fails := strings.CutPrefix(load.want, "error: "); fails {
			assert.Contains(t, answer, cause, load)
			assert.Empty(t, rows, load)
		} else {
			assert.Equal(t, load.want, answer+rows, load)
		}
	}
}

func TestLoadDataReadsTimesInTheSessionsZone(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE l (a TIMESTAMP, b TIMESTAMP, c TIMESTAMP, d TIMESTAMP)", "SET time_zone = '+02:00'")
	const noon = "2020-01-02 12:00:00"
	mysql.RegisterReaderHandler("noon", func() io.Reader { return strings.NewReader(noon + "\t" + noon) })
	c.must("LOAD DATA LOCAL INFILE 'Reader::noon' INTO TABLE l (a, @t) SET b = @t, c = CAST(@t AS DATETIME), d = a")
	c.expect("SELECT * FROM l", noon+strings.Repeat(","+noon, 3))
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

func TestLoadDataSetsAColumnToItsDefault(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE l (id INT PRIMARY KEY, x INT DEFAULT 7, y INT)")
	mysql.RegisterReaderHandler("defaults", func() io.Reader { return strings.NewReader("1\t5\n") })
	c.refused("LOAD DATA LOCAL INFILE 'Reader::defaults' INTO TABLE l (id, x) SET x = DEFAULT", 1235, "variable")
	c.must("LOAD DATA LOCAL INFILE 'Reader::defaults' INTO TABLE l (id, @v) SET x = DEFAULT, y = @v")
	c.expect("SELECT * FROM l", "1,7,5")
}

func TestALoadedVariableIsComparedWithoutCase(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must("CREATE DATABASE folded COLLATE utf8mb4_0900_ai_ci")
	c := server.connect("folded")
	mysql.RegisterReaderHandler("capitals", func() io.Reader { return strings.NewReader("TRUE\tNull\n") })
	c.must("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "CREATE TABLE l (a INT, b INT, c INT, note VARCHAR(9))",
		"LOAD DATA LOCAL INFILE 'Reader::capitals' INTO TABLE l (@on, @note) SET a = @on = 'true', "+
			"b = CASE @on WHEN 'true' THEN 1 ELSE 0 END, c = @on LIKE 't%', note = NULLIF(@note, 'null')")
	assert.Equal(t, "1,1,1,NULL", c.ask("SELECT * FROM l"))
	assert.Equal(t, "1", c.ask("SELECT @on = 'true'"))

	c = server.connect("folded")
	c.must("CREATE DATABASE exact COLLATE utf8mb4_0900_bin", "USE exact")
	for charset, want := range map[string]string{"": "0,9", "CHARACTER SET latin1": "1,9", "CHARACTER SET utf8mb4": "1,9"} {
		c.must("DELETE FROM folded.l", "SET @on = NULL", "LOAD DATA LOCAL INFILE 'Reader::capitals' INTO TABLE folded.l "+charset+
			" (@on, note) SET a = @on = 'true', b = LEAST(@on, 9)")
		assert.Equal(t, want, c.ask("SELECT a, b FROM folded.l"), charset)
	}
	assert.Contains(t, c.ask("LOAD DATA LOCAL INFILE 'Reader::capitals' INTO TABLE folded.l CHARACTER SET sjis (@on, note) SET a = @on = 1"),
		"error 1105")
}

func TestAFieldLoadedInALatin1DatabaseIsComparedWithAVariable(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).connect("")
	mysql.RegisterReaderHandler("placeholders", func() io.Reader { return strings.NewReader("1\ta\n2\tn/a\n") })
	c.must("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci", "CREATE DATABASE old CHARACTER SET latin1", "USE old",
		"CREATE TABLE l (id INT PRIMARY KEY, v VARCHAR(9))", "SET @none = 'n/a'")
	answer := c.ask("LOAD DATA LOCAL INFILE 'Reader::placeholders' INTO TABLE l (id, @v) SET v = NULLIF(@v, @none)")
	knownbug.Open(t, "latin1-load-refuses-variable", "1267", func(t require.TestingT) {
		require.Empty(t, answer)
		require.Equal(t, "1,a; 2,NULL", c.ask("SELECT * FROM l"))
	})
}
