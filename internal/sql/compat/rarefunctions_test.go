package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestRareFunctions(t *testing.T) {
	compattest.Corrects(t, nil, []compattest.Case{
		{Query: "SELECT INET_ATON('12'), INET_ATON('1.2'), INET_ATON('::ffff:1.2.3.4')", Want: "12,16777218,NULL"},
		{
			Query: "SELECT INET_NTOA(-1), INET_NTOA(16909060), HEX(INET6_ATON('01.2.3.4')), INET6_ATON(12)",
			Want:  "NULL,1.2.3.4,01020304,NULL",
		},
		{Query: "SELECT ABS(x'31'), INET_NTOA(0x01020304)", Want: "49,1.2.3.4"},
		{Query: "SELECT IS_IPV4('::ffff:1.2.3.4'), IS_IPV4('1.2.3.04')", Want: "0,1"},
		{Query: "SELECT FROM_BASE64('12'), FROM_BASE64('YW Jj')", Want: "NULL,abc"},
		{
			Query: "SELECT LENGTH(UNCOMPRESS(COMPRESS(REPEAT('ab', 40000)))), UNCOMPRESS('nonsense')",
			Want:  "80000,NULL",
		},
		{Query: "SELECT UNCOMPRESSED_LENGTH(COMPRESS('abc')), EXPORT_SET(5, 'y', 'n', '', 4)", Want: "3,ynyn"},
		{Query: "SELECT SOUNDEX('12'), SOUNDEX('Quadratically'), SOUNDEX('Tymczak')", Want: ",Q36324,T520"},
	}...)
}
