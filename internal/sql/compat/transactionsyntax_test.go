package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestTransactionSyntax(t *testing.T) {
	const write = "INSERT INTO t VALUES (1)"
	setup := []string{"CREATE TABLE t (id INT PRIMARY KEY)"}
	compattest.Run(t, setup, []compattest.Case{
		{Setup: []string{"LOCK TABLE t READ"}, Query: write, Want: "error: 1099"},
		{Setup: []string{"LOCK TABLE t READ", "UNLOCK TABLE"}, Query: write},
		{Setup: []string{"START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT"}, Query: write, Want: "error: 1792"},
		{Setup: []string{"start transaction with consistent snapshot, read only"}, Query: write, Want: "error: 1792"},
	}...)
	compattest.StillNeeded(t, setup, compattest.Case{Query: "UNLOCK TABLE"})
}
