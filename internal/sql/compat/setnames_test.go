package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestSetNamesKeepsItsCollation(t *testing.T) {
	compattest.Corrects(t, nil, []compattest.Case{
		{
			Setup: []string{"SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"},
			Query: "SELECT 'a' = 'A ', @@collation_connection",
			Want:  "1,utf8mb4_general_ci",
		},
		{
			Setup: []string{"set names 'utf8mb4' collate 'utf8mb4_bin', @x = 1"},
			Query: "SELECT @@collation_connection, @x",
			Want:  "utf8mb4_bin,1",
		},
		{
			Setup: []string{"/*!40101 SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci */"},
			Query: "SELECT @@collation_connection",
			Want:  "utf8mb4_unicode_ci",
		},
		{
			Setup: []string{"SET NAMES utf8 COLLATE utf8_general_ci"},
			Query: "SELECT 'a' = 'A'",
			Want:  "1",
		},
		{Query: "SELECT 'names' COLLATE utf8mb4_bin", Want: "names"},
	}...)
}
