package dolt_test

import (
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
)

const declaredTypes = "decimal(8,2) unsigned/net, double(8,2)/, float unsigned/, time/"

// cloneOfPrices gives a database whose one table has types that Dolt cannot print, and a clone of it.
func cloneOfPrices(t *testing.T) (*sql.DB, dolttest.Dolt) {
	dolt, primary := dolttest.NewDolt(t), localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	run(t, connect(t, primary, ""), "CREATE DATABASE shop")
	db := connect(t, primary, "shop")
	run(t, db, "CREATE TABLE prices (id INT PRIMARY KEY, price DECIMAL(8,2) UNSIGNED COMMENT 'net', "+
		"weight DOUBLE(8,2), share FLOAT UNSIGNED, opens TIME)", "INSERT INTO prices VALUES (1, 1, 1, 1, '09:00')")
	cfg, err := config.Load(primary.Config)
	require.NoError(t, err)
	dolt = dolt.With("SSL_CERT_FILE=" + cfg.Authority)
	dolt.Run("clone", "https://"+primary.HTTP+"/shop")
	return db, dolt.In("shop")
}

func typesOf(t *testing.T, db *sql.DB) (types string) {
	require.NoError(t, db.QueryRowContext(t.Context(),
		"SELECT GROUP_CONCAT(column_type, '/', column_comment ORDER BY ordinal_position SEPARATOR ', ') "+
			"FROM information_schema.columns WHERE table_schema = 'shop' AND ordinal_position BETWEEN 2 AND 5").Scan(&types))
	return types
}

func commitPullAndPush(dolt dolttest.Dolt, statements string) {
	dolt.Query(statements + "; CALL dolt_commit('--allow-empty', '-Am', 'In the clone')")
	dolt.Run("pull", "--no-edit", "origin", "main")
	dolt.Run("push", "origin", "main")
}

func TestTypesOutlastWhatDoltDoesToTheirTable(t *testing.T) {
	db, dolt := cloneOfPrices(t)
	run(t, db, "CALL dolt_branch('edit')", "ALTER TABLE `shop/edit`.prices ADD note INT", "INSERT INTO prices (id) VALUES (2)")
	commitPullAndPush(dolt, "INSERT INTO prices (id) VALUES (3)")
	assert.Equal(t, declaredTypes, typesOf(t, db), "after a merge in the clone")
	run(t, db, "CALL dolt_merge('edit')") // only one side has changed the schema
	dolt.Run("pull", "origin", "main")

	for _, statements := range []string{
		"CREATE INDEX by_price ON prices (price)",
		"ALTER TABLE prices DROP note",
		"ALTER TABLE prices MODIFY id BIGINT",
		"ALTER TABLE prices RENAME COLUMN price TO cost",
		"ALTER TABLE prices ALTER weight SET DEFAULT 2",
		"DELETE FROM prices WHERE id = 2; CALL dolt_commit('-am', 'a'); DELETE FROM prices WHERE id = 3; " +
			"CALL dolt_commit('-am', 'b'); CALL dolt_revert('HEAD~1')",
		"TRUNCATE prices",
		"CREATE TABLE offers LIKE prices; DROP TABLE prices",
		"RENAME TABLE offers TO prices",
	} {
		commitPullAndPush(dolt, statements)
		assert.Equal(t, declaredTypes, typesOf(t, db), statements)
	}
	_, err := db.ExecContext(t.Context(), "INSERT INTO prices (id, cost) VALUES (4, -15)")
	require.ErrorContains(t, err, "1264")

	commitPullAndPush(dolt, "ALTER TABLE prices MODIFY cost DECIMAL(8,2), MODIFY opens TIME(6)")
	assert.Equal(t, "decimal(8,2)/, double(8,2)/, float unsigned/, time(6)/", typesOf(t, db), "declared anew in the clone")
}

// refusedPush returns what Dolt prints, on one line.
func refusedPush(t *testing.T, dolt dolttest.Dolt) string {
	output, err := dolt.Command("push", "origin", "main").CombinedOutput()
	require.Error(t, err, "%s", output)
	return strings.Join(strings.Fields(string(output)), " ")
}

// To Dolt's merge, two columns that differ only in their comments are equal, and it keeps its own.
func TestAChangeOfAnAttributeOutlastsAMergeInAClone(t *testing.T) {
	db, dolt := cloneOfPrices(t)
	for i, declaration := range []string{
		"weight DOUBLE(8,3)", "price DECIMAL(8,2) NOT NULL DEFAULT 1.5 COMMENT 'Ada''s'", "opens TIME(6) DEFAULT '08:00'",
	} {
		// The clone has all of the declaration but the attribute.
		run(t, db, "ALTER TABLE prices MODIFY "+strings.NewReplacer("8,3", "8,2", "2) NOT", "2) UNSIGNED NOT", "(6)", "").Replace(declaration))
		dolt.Run("pull", "origin", "main")
		run(t, db, "ALTER TABLE prices MODIFY "+declaration)
		want := typesOf(t, db)
		dolt.Query(fmt.Sprintf("INSERT INTO prices (id, price) VALUES (%d, 1); CALL dolt_commit('-am', 'Add')", i+2))
		dolt.Run("pull", "--no-edit", "origin", "main")
		repair := regexp.MustCompile(`ALTER TABLE .*'`).FindString(refusedPush(t, dolt))
		require.NotEmpty(t, repair)
		commitPullAndPush(dolt, repair)
		require.Equal(t, want, typesOf(t, db))
	}
}

func TestAPushedValueMustFitAnAttribute(t *testing.T) {
	db, dolt := cloneOfPrices(t)
	for column, value := range map[string]string{"price": "-15", "weight": "1.239", "share": "-0.5", "opens": "'09:00:00.5'"} {
		dolt.Query(fmt.Sprintf("UPDATE prices SET %s = %s; CALL dolt_commit('-am', 'Edit')", column, value))
		require.Contains(t, refusedPush(t, dolt), "prices."+column+" is ")
		commitPullAndPush(dolt, "UPDATE prices SET price = 15.5, weight = 1.24, share = 0.1, opens = '09:00:01'")
	}
	await(t, db, "SELECT COUNT(*) FROM prices WHERE weight = 1.24", "1")
}

func TestTypesOutlastADumpOfDolts(t *testing.T) {
	db, dolt := cloneOfPrices(t)
	dolt.Query("ALTER TABLE prices ALTER opens SET DEFAULT '08:30:00'")
	dolt.Run("dump", "--no-create-db", "--file-name", "dump.sql")
	dump, err := os.ReadFile(filepath.Join(dolt.Dir, "dump.sql"))
	require.NoError(t, err)
	run(t, db, strings.Split(strings.TrimSuffix(strings.TrimSpace(string(dump)), ";"), ";\n")...)
	assert.Equal(t, declaredTypes, typesOf(t, db))
	run(t, db, "INSERT INTO prices (id, weight) VALUES (2, 1.239)")
	var row string
	require.NoError(t, db.QueryRowContext(t.Context(), "SELECT CONCAT(weight, ' ', opens) FROM prices WHERE id = 2").Scan(&row))
	assert.Equal(t, "1.24 08:30:00", row)
}
