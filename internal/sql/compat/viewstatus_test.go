package compat_test

import (
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestStatusOfAView(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (id INT)", "CREATE VIEW v AS SELECT 1"}, compattest.Case{
		Query: "SHOW TABLE STATUS LIKE 'v'", Want: "v," + strings.Repeat("NULL,", 16) + "VIEW",
		Refused: true, // only to leave MySQL out, which also knows when the view was made
	})
}
