package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sqldb/compat/compattest"
)

func TestFlushLocal(t *testing.T) {
	compattest.Corrects(t, nil, compattest.Case{Query: "FLUSH /*!40101 LOCAL */ TABLES"})
}
