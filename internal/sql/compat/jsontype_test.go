package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestJSONTypeOfALostType(t *testing.T) {
	compattest.Corrects(t, nil, []compattest.Case{
		{Query: "SELECT JSON_TYPE(CAST(CAST('2024-01-02' AS DATE) AS JSON))", Want: "error: 1235", Refused: true},
		{Query: "SELECT JSON_TYPE(JSON_ARRAY(1))", Want: "ARRAY"},
	}...)
}
