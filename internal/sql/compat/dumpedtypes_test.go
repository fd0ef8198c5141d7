package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestANewTableTakesItsTypesFromTheNotesInADumpOfDolts(t *testing.T) {
	declared := asked("SELECT column_type, column_comment FROM information_schema.columns WHERE table_schema = 'db' "+
		"ORDER BY ordinal_position", "decimal(8,2) unsigned,net; time,; int,[RelayChain type: time]")
	negative := failingWrite("INSERT INTO t (price) VALUES (-1)", "1264")
	declared.Refused, negative.Refused = true, true // MySQL knows no notes
	compattest.Run(t, []string{"CREATE TABLE t (price decimal(8,2) COMMENT 'net [RelayChain type: decimal(8,2) unsigned]', " +
		"opens time(6) COMMENT '[RelayChain type: time]', n int COMMENT '[RelayChain type: time]')"}, declared, negative)
}
