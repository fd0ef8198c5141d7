package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// BenchmarkStatements measures the SQL layers alone: no socket, no disk, and a random one of many branches.
func BenchmarkStatements(b *testing.B) {
	const rows, branches = 20_000, 500
	e := New(Config{
		Node: repotest.New(serial.Format{}), MaxTransactionBytes: 1 << 30, MaxTransactionAge: time.Hour,
		Logger: slog.Default(),
	})
	s := e.NewSession(Client{User: "root", Rights: access.Fixed("root", access.Admin)})
	defer s.Close()
	planned := func(query string) {
		statement, _, err := s.Parse(query, false)
		if err == nil {
			_, err = s.Run(b.Context(), statement, nil, nil)
		}
		require.NoError(b, err)
	}
	direct := func(query string) {
		_, _, err := s.Lookup(b.Context(), query, false, nil, nil)
		require.NoError(b, err)
	}
	random := func(format string) string { return fmt.Sprintf(format, rand.IntN(branches), rand.IntN(rows)) }
	const update = "UPDATE `db/b%d`.t SET version = version + 1 WHERE id = %d"

	values := make([]string, rows)
	for i := range values {
		values[i] = fmt.Sprintf("(%d, 0, '%x')", i, rand.Perm(30))
	}
	planned("CREATE DATABASE db")
	planned("USE db")
	planned("CREATE TABLE t (id BIGINT PRIMARY KEY, version INT, name VARCHAR(200))")
	planned("CREATE TABLE n (id BIGINT PRIMARY KEY AUTO_INCREMENT, v INT)")
	planned("INSERT INTO t VALUES " + strings.Join(values, ","))
	for i := range branches {
		planned(fmt.Sprintf("CALL dolt_branch('b%d')", i))
		planned(fmt.Sprintf(update, i, i))
	}
	for _, c := range []struct {
		name, format string
		run          func(string)
	}{
		{"point/direct", "SELECT * FROM `db/b%d`.t WHERE id = %d", direct},
		{"point/planned", "SELECT * FROM `db/b%d`.t WHERE id = %d", planned},
		{"as-of/direct", "SELECT * FROM t AS OF 'b%d' WHERE id = %d", direct},
		{"range/direct", "SELECT * FROM `db/b%d`.t WHERE id >= %d LIMIT 20", direct},
		{"range/planned", "SELECT * FROM `db/b%d`.t WHERE id >= %d LIMIT 20", planned},
		{"commit", update, planned},
		{"generated-key", "INSERT INTO `db/b%d`.n (v) VALUES (%d)", planned},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c.run(random(c.format))
			}
		})
	}
}
