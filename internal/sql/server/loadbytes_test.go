package server

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
)

func TestLoadDataKeepsTheBytesOfValues(t *testing.T) {
	type load struct{ column, file, clauses, want string }
	loads := []load{
		{"BINARY(2)", "1\ta\r\n", "", "610D"},
		{"TEXT", "1\ta\r\n", "CHARACTER SET binary", "610D"},
		{"TEXT", "1\ta\r\n2\tb\n3\tc\r\n", "", "610D; 62; 630D"},
		{"TEXT", "1\ta\r\n2\tb\r\n\n", "", "61; 62"},
		{"TEXT", "1\ta\n2\t'b'\r\n3\t'c'\n", `FIELDS ENCLOSED BY "'"`, "61; 62; 63"},
		{"TEXT", "1\ta\nb\r\n2\tc\r\n", `LINES TERMINATED BY '\r\n'`, "610A62; 63"},
		{"INT", "1\t1\n2\t\\N\r\n\r\n3\t3\r\n", "", "1; NULL; 3"},
		{"ENUM('a')", "1\ta\n2\ta\r\n3\t\r\n", "", "61; 61; NULL"},
		{"VARCHAR(9) CHARACTER SET latin1", "1\t\xc3\xa9\n2\t\xe9\n3\t\n", "CHARACTER SET binary", "C3A9; E9; "},
		{"TEXT CHARACTER SET latin1", "1\t\xc3\xa9\n2\t\xe9\n", "CHARACTER SET binary (id, @v) SET v = @v", "C3A9; E9"},
		{"TEXT CHARACTER SET latin1", "1\t\xc3\xa9\n", "CHARACTER SET binary (id, @v) SET v = CONVERT(@v USING utf8mb4)", "E9"},
		{"TEXT CHARACTER SET latin1", "1\t0\n", "CHARACTER SET binary (id, @v) SET v = IF(@v = 1, 'a', 'é')", "E9"},
		{"TEXT CHARACTER SET utf16", "1\t0\n", "CHARACTER SET binary (id, @v) SET v = CASE @v WHEN '0' THEN HEX(@v) END", "00330030"},
		{"TEXT CHARACTER SET latin1", "1\t\xc3\xa9 \n", "CHARACTER SET binary (id, @v) SET v = NULLIF(TRIM(@v), '')", "C3A9"},
		{"TEXT", "1\t\xe9\n2\t\xc3\xa9\n3\t\\N\n", "CHARACTER SET binary (id, @v) SET v = CONVERT(@v USING latin1)", "C3A9; C383C2A9; NULL"},
		{"TEXT", "1\tab\n", "CHARACTER SET binary (id, @v) SET v = CONCAT(UPPER(@V), UPPER('c'))", "616243"},
		{"BLOB", "1\t\xc3\xa9\n", "CHARACTER SET binary (id, @v) SET v = CONCAT(LEFT(@v, 1), CHAR_LENGTH(@v))", "C332"},
		{"INT", "1\t12\n2\t\n", "CHARACTER SET binary (id, @v) SET v = IF(id, @v, 0)", "C; NULL"},
		{"TEXT", "1\t65\n", "CHARACTER SET binary (id, @v) SET v = CONCAT(ST_X(POINT(TRIM(@v), 0)), CHAR(@v))", "363541"},
		{"BLOB", "1\t😀\n", "CHARACTER SET utf8 (id, @v) SET v = TRIM(@v)", "F09F9880"},
		{"TEXT", "1\té\n", "CHARACTER SET ascii (id, @v) SET v = LENGTH(@v)", "32"},
		{"BLOB", "1\t\xe9\x81\n", "CHARACTER SET latin1", "E981"},
		{"VARCHAR(9)", "1\t\xc3\x81\x80\n2\t\xc3\xa9\n", "CHARACTER SET latin1", "C383C281E282AC; C383C2A9"},
		{"TEXT", "1\xa7\xe9\n", "CHARACTER SET latin1 FIELDS TERMINATED BY '§' (id, @v) SET v = @v", "C3A9"},
		{"BLOB", "1\t\xe9\tE9\n", "CHARACTER SET latin1 (id, @unused, @v) SET v = UNHEX(@v)", "E9"},
		{"BLOB", "1\t\xe9\n", "CHARACTER SET latin1 (id, @v) SET v = @v", ".*1235.*"},
		{"TEXT", "1\t\xe9\n", "CHARACTER SET latin1 (id, @v) SET v = MD5(@v)", ".*1235.*"},
	}
	chance, escapes := rand.New(rand.NewPCG(5, 6)), strings.NewReplacer(`\`, `\\`, "\t", "\\\t", "\n", "\\\n")
	for _, clauses := range []string{"", "CHARACTER SET latin1", "CHARACTER SET binary"} {
		var lines, values []string
		for id := range 100 {
			value := make([]byte, 1+chance.IntN(3))
			for i := range value {
				value[i] = "a\r\n\t\\\x81\xe9"[chance.IntN(7)]
			}
			lines = append(lines, fmt.Sprintf("%d\t%s\n", id, escapes.Replace(string(value))))
			values = append(values, fmt.Sprintf("%X", value))
		}
		loads = append(loads, load{"VARBINARY(3)", strings.Join(lines, ""), clauses, strings.Join(values, "; ")})
	}
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	defer mysql.DeregisterReaderHandler("bytes")
	for _, load := range loads {
		c.must("CREATE TABLE loaded (id INT PRIMARY KEY, v " + load.column + ")")
		mysql.RegisterReaderHandler("bytes", func() io.Reader { return strings.NewReader(load.file) })
		answer := server.connect("db").ask("LOAD DATA LOCAL INFILE 'Reader::bytes' INTO TABLE loaded " + load.clauses)
		assert.Regexp(t, "^"+load.want+"$", answer+c.ask("SELECT HEX(v) FROM loaded ORDER BY id"), "%.30q %s", load.file, load.clauses)
		c.must("DROP TABLE loaded")
	}
}

func TestBytesHeedCaseInLikeAndAreANumberBetweenNumbers(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	mysql.RegisterReaderHandler("compared", func() io.Reader { return strings.NewReader("Yes\t12\n") })
	c.must("CREATE TABLE s (word VARCHAR(9), n VARBINARY(9))", "INSERT INTO s VALUES ('Yes', '12')", "CREATE TABLE l (a INT, b INT)",
		"LOAD DATA LOCAL INFILE 'Reader::compared' INTO TABLE l CHARACTER SET binary (@word, @n) "+
			"SET a = @word LIKE 'y%', b = @n BETWEEN 2 AND 20")
	for _, query := range []string{"SELECT a, b FROM l", "SELECT CAST(word AS BINARY) LIKE 'y%', n BETWEEN 2 AND 20 FROM s"} {
		assert.Equal(t, "0,1", c.ask(query), query)
	}
	c.must("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci")
	assert.Equal(t, "0,0,0,1,1", c.ask("SELECT UNHEX(HEX(word)) LIKE 'y%', 'yes' LIKE (SELECT x'596573'), x'596573' = 'yes', "+
		"word COLLATE utf8mb4_0900_ai_ci LIKE UNHEX('7925'), 5 BETWEEN 2 AND n FROM s"))
}
