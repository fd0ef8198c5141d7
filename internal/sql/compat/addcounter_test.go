package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAddingASteppedCounter(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (n INT)",
		"SET auto_increment_increment = 5",
	}, []compattest.Case{
		{Query: "ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY", Want: "error: 1235", Refused: true},
	}...)
}
