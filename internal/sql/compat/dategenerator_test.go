package compat_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// dateGrammar has, for each <name>, the texts that may take its place, separated by " | " or by line ends.
var dateGrammar = map[string]string{
	"year":   `2024 | 2023 | 2000 | 1999 | 1970 | 1969 | 2038 | 2100 | 0001 | 0987 | 9999 | 2021 | 2016`,
	"month":  `01 | 02 | 02 | 03 | 04 | 10 | 12 | 12`,
	"day":    `01 | 02 | 03 | 09 | 11 | 22 | 27 | 28`,
	"anyday": `<day> | <day> | 29 | 30 | 31`,
	"clock":  `00:00:00 | 23:59:59 | 12:00:00 | 02:30:00 | 07:08:09 | 16:45:30`,
	"frac":   `.5 | .123 | .999999 | .000001 | .4999`,
	"good":   `<year>-<month>-<day>`,
	"recent": `2024-<month>-<day> <clock> | 2024-03-31 0<small>:30:00 | 2024-03-10 0<small>:30:00
		1999-<month>-<day> <clock><frac>`,
	"small": `0 | 1 | 2 | 3 | 4 | 7`,
	"datetext": `'<year>-<month>-<anyday>' | '<year>-<month>-<anyday> <clock>' | '<good> <clock><frac>'
		'<recent>' | '<year><month><anyday>' | '<year>/<month>/<anyday>' | '24-<month>-<anyday>'
		'<year>-2-3 4:5:6' | '<good>T<clock>' | '<year><month><anyday>101112' | '2024-<month>-<day> <clock>+05:30'
		'<good> 10:30' | '<good> 24:00:00' | '2024-13-01' | '99<month><anyday>' | 'soon' | '2024.<month>.<anyday>'
		' <good> '`,
	"datecolumn": `d | dt | dt3 | ts | ts6`,
	"date": `<datecolumn> | <datecolumn> | <datecolumn> | <datetext> | <datetext> | s | 2024<month><anyday>
		2024<month><day>101112 | CAST(<datetext> AS DATE) | CAST(<datetext> AS DATETIME)
		<datecolumn> + INTERVAL <interval>`,
	"timetext": `'<clock>' | '-<clock>' | '1 <clock>' | '100:00:01' | '10:30' | '101112' | '<clock><frac>'
		'10:61:00' | '838:59:59' | 1234`,
	"time":  `tm | <timetext>`,
	"count": `<small> | -<small> | 13 | 400 | -1000 | n | 100000`,
	"unit":  `YEAR | QUARTER | MONTH | WEEK | DAY | HOUR | MINUTE | SECOND | MICROSECOND`,
	"units": `YEAR_MONTH | DAY_HOUR | DAY_MINUTE | DAY_SECOND | HOUR_MINUTE | HOUR_SECOND | MINUTE_SECOND
		DAY_MICROSECOND | HOUR_MICROSECOND | MINUTE_MICROSECOND | SECOND_MICROSECOND`,
	"interval": `<count> <unit> | <count> <unit> | 1.5 <unit> | '2' <unit> | '1 2' <units> | '-3:04' <units>
		'1 2:3:4' <units> | 5 <units>`,
	"zone": `'+00:00' | '+07:00' | '-03:30' | 'Europe/Paris' | 'America/New_York' | 'Australia/Lord_Howe'
		'UTC' | '+14:00'`,
	"part": `YEAR | MONTH | DAY | QUARTER | DAYOFWEEK | WEEKDAY | DAYOFYEAR | DAYNAME | MONTHNAME | WEEK
		WEEKOFYEAR | YEARWEEK | TO_DAYS | TO_SECONDS | LAST_DAY | DATE | TIMESTAMP | UNIX_TIMESTAMP`,
	"timepart": `HOUR | MINUTE | SECOND | MICROSECOND | TIME_TO_SEC`,
	"letter": `a | b | c | D | d | e | f | H | h | I | i | j | k | l | M | m | p | r | S | s | T | U | u | V
		v | W | w | X | x | Y | y | %`,
	"format": `'%Y-%m-%d' | '%d/%m/%Y %h:%i %p' | '%M %D, %y' | '%b %e %Y %r' | '%Y %j' | '%X %V %W'
		'%x-%v-%a' | '%Y%m%d%H%i%s' | '%Y %U %w' | '%Y %u %a' | '%c.%e.%Y %T.%f' | '%Y-%m-%d %l%p' | '%d %m %Y %k'`,
	"scanned": `'<anyday>/<month>/<year>', '%d/%m/%Y' | '<good> <small>:30 PM', '%Y-%m-%d %h:%i %p'
		'<good> 12:05 am', '%Y-%m-%d %I:%i %p' | '<good>', '%Y-%m-%d %H:%i' | '<good> <clock>', '%Y-%m-%d'
		'Feb <anyday> <year>', '%b %d %Y' | '<year>-<month>', '%Y-%m' | '<good> <clock> PM', '%Y-%m-%d %H:%i:%s %p'
		'<good> <clock> PM', '%Y-%m-%d %r' | 'ab;12 <good>', '%@%.%# %Y-%m-%d' | <datetext>, <format>`,
	"op": `= | <> | < | <= | > | >= | <=>`,
	"dateexpr": `<part>(<date>) | <part>(<date>) | <timepart>(<time>) | <timepart>(<datecolumn>)
		WEEK(<date>, <small>) | YEARWEEK(<date>, <small>) | EXTRACT(<unit> FROM <datecolumn>)
		EXTRACT(<units> FROM <datecolumn>) | EXTRACT(HOUR_SECOND FROM <time>)
		DATE_ADD(<date>, INTERVAL <interval>) | <date> - INTERVAL <interval> | ADDDATE(<date>, <count>)
		TIMESTAMPADD(<unit>, <count>, <date>) | TIMESTAMPDIFF(<unit>, <date>, <date>) | DATEDIFF(<date>, <date>)
		DATE_FORMAT(<date>, '%<letter> %<letter>:%<letter>') | TIME_FORMAT(<time>, '%H %k %h %i %s %f %p %T')
		STR_TO_DATE(<scanned>) | STR_TO_DATE(<scanned>) | <roundtrip> | CAST(<date> AS DATE)
		CAST(<date> AS DATETIME) | CAST(<date> AS DATETIME(3)) | CAST(<datecolumn> AS CHAR)
		CONCAT(<datecolumn>, '') | CAST(<datecolumn> AS SIGNED) | <datecolumn> + 0
		COALESCE(<datecolumn>, <datecolumn>) | GREATEST(<datecolumn>, <datecolumn>)
		IF(n > 1, <datecolumn>, <datecolumn>) | LEFT(<datecolumn>, 7)
		CONVERT_TZ(<zoned>, <zone>, <zone>) | FROM_DAYS(<count> * 100) | FROM_UNIXTIME(<unix>)
		FROM_UNIXTIME(<unix>, <format>) | MAKEDATE(<year>, <count>) | TIMESTAMP(<date>, '<clock>')
		ADDTIME(<datecolumn>, <timetext>) | SUBTIME('<good> <clock>', <timetext>) | PERIOD_ADD(2024<month>, <count>)
		PERIOD_DIFF(2024<month>, 99<month>) | <datecolumn> <op> <datecolumn>`,
	"roundtrip": `STR_TO_DATE(DATE_FORMAT(dt, '%X %V %W'), '%X %V %W')
		STR_TO_DATE(DATE_FORMAT(dt, '%x %v %a'), '%x %v %a') | STR_TO_DATE(DATE_FORMAT(dt, '%Y %U %w'), '%Y %U %w')
		STR_TO_DATE(DATE_FORMAT(dt, '%Y %u %w'), '%Y %u %w') | STR_TO_DATE(DATE_FORMAT(dt, '%Y %j %r'), '%Y %j %r')
		STR_TO_DATE(DATE_FORMAT(dt3, '%D %M %y %l %p %f'), '%D %M %y %l %p %f')`,
	"timeexpr": `TIMEDIFF(tm, <time>) | TIMEDIFF('<clock>', <time>) | TIMEDIFF(dt, <datecolumn>)
		ADDTIME(tm, <timetext>) | SEC_TO_TIME(<count> * 50) | TIME(<datecolumn>) | MAKETIME(<count>, 30, 15)
		CAST(<time> AS TIME) | TIME(<timetext>) | STR_TO_DATE('<clock>', '%T') | tm + INTERVAL <count> MINUTE`,
	// MySQL's tables of zones end in 2037, and Go's rules go on.
	"zoned": `ts | ts6 | '<recent>' | '1969-<month>-<day>'`,
	"unix":  `0 | 1711846800 | 1729989000 | 1729992600 | 1700000000.25 | -1 | 4102444800 | n`,
	"bound": `'<good>' | '<recent>' | '2024-<month>-<anyday>' | '<good> <clock>' | 2024<month><day>
		'2024-2-3' | DATE('<recent>')`,
	"condition": `<datecolumn> <op> <bound> | <bound> <op> <datecolumn>
		<datecolumn> BETWEEN '<good>' AND '20<day>-<month>-<anyday>' | tm <op> '<clock>'
		<datecolumn> IN ('<good>', '<recent>', '2024-<month>-<day>') | <datecolumn> <op> <datecolumn>
		DATE(ts) <op> '2024-<month>-<day>' | <datecolumn> IN (SELECT <datecolumn> FROM t)
		ts <op> FROM_UNIXTIME(<unix>) | <datecolumn> <op> (SELECT MAX(ts) FROM t WHERE ts < '<recent>')`,

	"number": `0 | 1 | -1 | 2 | 1.0 | 2.5 | 0.1 | 9007199254740992 | 9007199254740993 | 1234567890123456789
		-9223372036854775808 | 18446744073709551615 | 18446744073709551616 | 1e2 | 1.5e300 | 1e-7 | 1e15 | 1e-20
		123456789012345.678 | 1.10`,
	"scalar": `<number> | <number> | "a" | "b c" | "é<" | "2024-03-01" | "12" | true | false | null`,
	"value":  `<scalar> | <scalar> | [<scalar>, <value>] | {"a": <value>, "bb": <scalar>} | [] | {} | [<scalar>]`,
	"object": `{"n": <number>, "a": <value>, "bb": [<value>, <scalar>], "c d": <scalar>}
		{"a": <value>, "n": <number>} | [<value>, <value>, <number>]`,
	"doc": `j | j | j | '<object>' | '<value>' | CAST('<object>' AS JSON)`,
	"path": `'$.n' | '$.n' | '$.a' | '$.a.a' | '$.bb[1]' | '$[0]' | '$[last]' | '$[5]' | '$."c d"' | '$.a[0]'
		'$.a[1]' | '$.z' | '$.bb[last-1]'`,
	"paths": `<path> | <path> | '$' | '$.*' | '$[*]' | '$**.a' | '$.bb[0 to 1]' | '$.bb[*].a'`,
	"sql": `<number> | <number> | 'a' | NULL | TRUE | n | j->'$.n' | CAST('<value>' AS JSON)
		12345678901234567890.123456 | d | dt3`,
	"edited": `JSON_SET(<doc>, <path>, <sql>) | JSON_INSERT(<doc>, <path>, <sql>)
		JSON_REPLACE(<doc>, <path>, <sql>) | JSON_REMOVE(<doc>, <path>) | JSON_ARRAY_APPEND(<doc>, <path>, <sql>)
		JSON_ARRAY_INSERT(<doc>, <path>, <sql>) | JSON_MERGE_PATCH(<doc>, <doc>) | JSON_MERGE_PRESERVE(<doc>, <doc>)
		JSON_OBJECT('n', <sql>, 'a', <sql>) | JSON_ARRAY(<sql>, <sql>) | '<object>'`,
	"jsonexpr": `<edited> | <edited> | <edited> | JSON_EXTRACT(<doc>, <paths>)
		JSON_EXTRACT(<doc>, <paths>, <paths>) | j->><paths> | JSON_VALUE(<doc>, <path>)
		JSON_CONTAINS(<doc>, '<value>') | JSON_CONTAINS(<doc>, '<number>', <path>) | JSON_OVERLAPS(<doc>, '<value>')
		JSON_CONTAINS_PATH(<doc>, 'one', <paths>, <paths>) | JSON_CONTAINS_PATH(<doc>, 'all', <paths>, <paths>)
		JSON_KEYS(<doc>) | JSON_LENGTH(<doc>) | JSON_LENGTH(<doc>, <path>) | JSON_DEPTH(<doc>) | JSON_PRETTY(<doc>)
		JSON_SEARCH(<doc>, 'all', '%a%' COLLATE utf8mb4_bin) | JSON_TYPE(JSON_EXTRACT('<object>', <path>))
		CAST(j AS CHAR) | CONCAT(j, '') | LENGTH(j) | j->'$.n' <op> <number> | j-><path> = 'a'
		j->'$.n' <op> CAST('<number>' AS JSON) | j = CAST('<object>' AS JSON) | j->'$.n' IN (1, <number>)
		JSON_VALID('<value>') | CAST(JSON_EXTRACT('[1234567890123456789]', '$[0]') AS SIGNED)
		JSON_EXTRACT('[2.5]', '$[0]') * n | JSON_QUOTE(s) | JSON_UNQUOTE('<scalar>')`,

	"row": `'<good>', '<good> <clock>', '<good> 10:11:12<frac>', '<recent>', '<recent>', '<clock>', <datetext>, <small>, '<object>'
		'2024-<month>-<day>', '<recent>', '<recent>', '<recent>', NULL, '-<clock>', '<recent>', <small>, '<object>'`,
	"statement": `SELECT <dateexpr> FROM t ORDER BY id | SELECT <dateexpr> FROM t ORDER BY id
		SELECT <dateexpr> FROM t ORDER BY id | SELECT TIME_FORMAT(<timeexpr>, '%T.%f') FROM t ORDER BY id
		SELECT id FROM t WHERE <condition> ORDER BY id | SELECT <jsonexpr> FROM t ORDER BY id
		SELECT <jsonexpr> FROM t ORDER BY id | <aggregate> | <write> | SET time_zone = <zone>
		SELECT d, dt, dt3, ts, ts6, j FROM t WHERE id = <small>
		SELECT id, UNIX_TIMESTAMP(ts), UNIX_TIMESTAMP(ts6), d, dt, dt3, j FROM t ORDER BY id`,
	"aggregate": `SELECT MIN(<datecolumn>), MAX(<datecolumn>) FROM t
		SELECT id FROM t ORDER BY <datecolumn>, id | SELECT COUNT(DISTINCT <datecolumn>) FROM t
		SELECT id FROM t WHERE j->'$.n' IS NOT NULL ORDER BY j->'$.n', id
		SELECT JSON_ARRAYAGG(j->'$.n') FROM t WHERE id < 3 | SELECT JSON_OBJECTAGG(id, <datecolumn>) FROM t
		SELECT a.id, b.id FROM t a JOIN t b ON a.<datecolumn> = b.<datecolumn> ORDER BY 1, 2
		SELECT a.id, b.id FROM t a JOIN t b ON a.j->'$.n' = b.j->'$.n' ORDER BY 1, 2
		SELECT x FROM JSON_TABLE('[1234567890123456789, <small>]', '$[*]' COLUMNS (x BIGINT PATH '$')) AS v`,
	"write": `UPDATE t SET <datecolumn> = <datetext> WHERE id = <small>
		UPDATE t SET j = <edited> WHERE id = <small>
		UPDATE t SET ts = ts + INTERVAL <small> HOUR WHERE id = <small>
		UPDATE t SET dt = ts6, s = d WHERE id = <small> | REPLACE INTO t VALUES (<small>, <row>)
		UPDATE t SET n = <small> WHERE <datecolumn> <op> '<recent>'
		INSERT INTO t (id) VALUES (<small>) ON DUPLICATE KEY UPDATE ts = '<recent>', j = '<object>'`,
}

var (
	grammarName      = regexp.MustCompile(`<[a-z]+>`)
	grammarSeparator = regexp.MustCompile(` \| |\n\s*`)
)

func expandDateGrammar(random *rand.Rand, text string) string {
	return grammarName.ReplaceAllStringFunc(text, func(name string) string {
		choices := grammarSeparator.Split(dateGrammar[strings.Trim(name, "<>")], -1)
		return expandDateGrammar(random, choices[random.IntN(len(choices))])
	})
}

// generateDateStatements gives statements that fill a table, and others whose answers are compared.
func generateDateStatements(seed uint64) (setup, statements []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	indexes := []string{"", ", KEY (d), KEY (dt), KEY (dt3), KEY (ts), KEY (ts6), KEY (tm)"}[seed%2]
	setup = []string{
		"SET sql_mode = 'STRICT_TRANS_TABLES,NO_ZERO_DATE,NO_ZERO_IN_DATE'", "SET time_zone = '+00:00'",
		"CREATE TABLE t (id INT PRIMARY KEY, d DATE, dt DATETIME, dt3 DATETIME(3), ts TIMESTAMP NULL, ts6 " +
			"TIMESTAMP(6) NULL, " +
			"tm TIME, s VARCHAR(40), n INT, j JSON" + indexes + ")",
	}
	for id := range 5 {
		setup = append(setup, expandDateGrammar(random, fmt.Sprintf("INSERT INTO t VALUES (%d, <row>)", id)))
	}
	setup = append(setup, expandDateGrammar(random, "SET time_zone = <zone>"))
	for range 60 {
		statements = append(statements, expandDateGrammar(random, "<statement>"))
	}
	return setup, statements
}
