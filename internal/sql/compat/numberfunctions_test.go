package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestHexAsANumberAmongTexts(t *testing.T) {
	compattest.Run(t, nil, []compattest.Case{
		{
			Query: "SELECT EXPORT_SET(0x05, 'y', 'n', '', x'04'), MAKE_SET(0x02, 'a', 'b'), ELT(0x01, 'a')",
			Want:  "ynyn,b,a",
		},
		{
			Query: "SELECT LEFT('abc', 0x02), RIGHT('abc', 0x01), REPEAT('a', 0x02), LPAD('a', 0x02, 'b')",
			Want:  "ab,c,aa,ba",
		},
		{
			Query: "SELECT INSERT('abc', 0x02, 0x01, 'x'), LOCATE('a', 'aba', 0x02), MID('abc', 0x02, 0x01)",
			Want:  "axc,3,b",
		},
		{
			Query: "SELECT SUBSTRING('abc', 0x02), SUBSTR('abc', 0x02, 0x01), SUBSTRING_INDEX('a.b', '.', 0x01)",
			Want:  "bc,b,a",
		},
	}...)
}
