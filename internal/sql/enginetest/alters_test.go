package enginetest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// alteredTypes are those of the samples, and some that differ from one of them only a little.
var alteredTypes = append([]sample{
	{typ: "SET('x','b','a','c')", values: []string{"'x'", "'a,b'", "'c'", "''"}},
	{typ: "SET('a','b')", values: []string{"'a,b'", "'b'"}},
	{typ: "ENUM('new','abc','a','b','10')", values: []string{"'new'", "'a'", "'10'"}},
	{typ: "ENUM('2','a','1')", values: []string{"'1'", "'2'", "'a'"}},
	{typ: "VARCHAR(3)", values: []string{"'1'", "'a,b'", "'2.5'", "'a  '"}},
	{
		typ: "VARCHAR(40)", values: []string{
			"'2024-02-29'", "'2024-02-29 10:20:30'", "'10:00:01'", "'{\"a\": 1}'", "'1999'",
		},
	},
	{typ: "VARCHAR(20) CHARACTER SET latin1", values: []string{"'é'", "'12'"}},
	{typ: "BINARY(4)", values: []string{"'ab'", "'1234'"}},
	{typ: "DECIMAL(4,1)", values: []string{"1.5", "-2.5", "999.9"}},
	{typ: "SMALLINT UNSIGNED", values: []string{"0", "1", "3", "2024"}},
	{typ: "DATETIME(3)", values: []string{"'2024-02-29 23:59:59.750'", "'2024-02-29 00:00:00'"}},
	{typ: "JSON", values: []string{"'12'", "'\"a\"'", "'[1, 2]'"}},
}, samples...)

// alteration changes the type of a column that has one value, in one of several ways.
type alteration struct{ from, to, value, change string }

var changes = []string{
	"ALTER TABLE t MODIFY v %s", "ALTER TABLE t MODIFY v %s FIRST", "ALTER TABLE t CHANGE v v %s AFTER s",
}

func generateAlters(seed uint64) (alterations []alteration) {
	random := rand.New(rand.NewPCG(seed, 3))
	for i, from := range alteredTypes { // so many seeds try every pair
		to := alteredTypes[(uint64(i)+seed)%uint64(len(alteredTypes))]
		value, change := from.values[random.IntN(len(from.values))], changes[random.IntN(len(changes))]
		alterations = append(alterations, alteration{from.typ, to.typ, value, change})
	}
	return alterations
}

func (a alteration) String() string {
	return a.value + " from " + a.from + ": " + fmt.Sprintf(a.change, a.to)
}

// answer has the neighbours of the column too, which must stay as they are.
func (a alteration) answer(t *testing.T, c compattest.Conn) string {
	c.Must(t, "DROP TABLE IF EXISTS t",
		"CREATE TABLE t (e ENUM('p','q'), v "+a.from+", s VARCHAR(5), id INT PRIMARY KEY)",
		"INSERT INTO t VALUES ('q', "+a.value+", '1', 1)")
	if failure := c.Ask(fmt.Sprintf(a.change, a.to)); failure != "" {
		return inEssence(failure)
	}
	return c.Ask("SELECT e, CONCAT(v), s FROM t")
}

// refusal stands for our answer to what we do not support, which is never wrong.
const refusal = "refused"

// inEssence leaves of an error only that it is one, and takes -0 for 0.
func inEssence(answer string) string {
	switch {
	case strings.HasPrefix(answer, "error 1235"):
		return refusal
	case strings.HasPrefix(answer, "error") && !strings.HasPrefix(answer, "error 1815"):
		return "error"
	case answer == "-0":
		return "0"
	}
	return answer
}

func TestDoltReadsChangedMembersAsWeDo(t *testing.T) {
	program, ours := dolttest.NewDolt(t), newAtlas(t)
	must(t, ours, "CREATE TABLE t (id INT PRIMARY KEY, s SET('read','write'), e ENUM('a','b'), KEY (s))",
		"INSERT INTO t VALUES (1, 'read', 'a'), (2, 'read,write', 'b')",
		"ALTER TABLE t MODIFY s SET('admin','write','read'), MODIFY e ENUM('c','b','a')")
	dolt := serveDolt(t, export(t, ours, program.In("export")))
	must(t, dolt, "USE atlas", "INSERT INTO t VALUES (3, 'admin,read', 'c')")
	want := []string{"1,read,a", "2,write,read,b", "3,admin,read,c"}
	assert.Equal(t, want, answer(dolt, "SELECT * FROM t", false))
	assert.Equal(t, []string{"1"}, answer(dolt, "SELECT id FROM t WHERE s = 'read'", false))
	assert.Equal(t, want, answer(load(t, push(t, dolt)), "SELECT * FROM t", false))
}
