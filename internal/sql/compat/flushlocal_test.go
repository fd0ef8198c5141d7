package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestFlushLocal(t *testing.T) {
	compattest.Corrects(t, nil, compattest.Case{Query: "FLUSH /*!40101 LOCAL */ TABLES"})
}
