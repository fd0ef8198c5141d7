#!/bin/bash
# Usage: make.sh RELAYCHAIN SCRATCH_DIR NEW_FOLDER. It needs the mysql client, openssl, jq and zstd. See README.md.
set -euo pipefail
binary=$1 dir=$2 out=$3 voters=$(echo primary-{1..3}) here=$(cd "$(dirname "$0")" && pwd)
declare -A pid
trap 'kill -9 "${pid[@]}" 2>/dev/null || true' EXIT

config() { echo "$dir/$1/relaychain.toml"; }
sql() { mysql --defaults-file="$dir/${at:-primary-1}/my.cnf" --default-character-set=utf8mb4 --batch --raw -N "$@"; }
tell() { "$binary" "${@:2}" --node "$(jq -r ".nodes[] | select(.name == \"$1\").http" "$dir.json")"; }
serve() { "$binary" serve --config "$(config "$1")" 2>>"$dir/$1.log" & pid[$1]=$!; }
end() { kill "-$1" "${pid[$2]}"; wait "${pid[$2]}" || true; }
set_on_primary() { for node in $voters; do sed -i -E "s/^#? ?$1 = .*/$1 = \"$2\"/" "$(config $node)"; done; }
answers() {
  while read -r query; do at=${1:-} sql atlas -e "$query" </dev/null | jq -Rn --arg query "$query" '{$query, rows: [inputs]}'; done <"$here/queries.sql" | jq -s .
}
edit() { for id in $(seq "$2" 37 "$3"); do echo "UPDATE \`atlas/$1\`.places SET height = height + 1 WHERE id = $id;"; done | sql; }

"$binary" up --dir "$dir" --primaries 3 --relays 1 --replicas 2 --set gc_interval=0 --set min_history=1s --set hold=2s & pid[up]=$!
until cp "$dir/cluster.json" "$dir.json" 2>/dev/null; do sleep 0.2; done
end INT up
sed -i -E 's|^#? ?keep = .*|keep = ["*/main"]|' "$(config replica-2)" # 1252a5d has no such setting
for node in $voters relay-1 replica-1 replica-2; do serve $node; done
sleep 6

sql <<'SQL'
CREATE DATABASE atlas; CREATE DATABASE ledger; CREATE DATABASE dropped; DROP DATABASE dropped;
CREATE TABLE ledger.tickets (id INT AUTO_INCREMENT PRIMARY KEY, what VARCHAR(20));
INSERT INTO ledger.tickets (what) VALUES ('first'), ('second'), ('third');
USE atlas;
CREATE TABLE kinds (
  id INT PRIMARY KEY, tiny TINYINT, small SMALLINT UNSIGNED, medium MEDIUMINT, big BIGINT, huge BIGINT UNSIGNED, flags BIT(11),
  price DECIMAL(20,4), ratio FLOAT, weight DOUBLE, lit BOOL DEFAULT TRUE, day DATE, moment DATETIME(6), stamp TIMESTAMP(3) NULL, span TIME(6),
  vintage YEAR, code CHAR(3), label VARCHAR(40) COLLATE utf8mb4_0900_ai_ci, fixed BINARY(4), bytes VARBINARY(9), brief TINYTEXT, story TEXT,
  saga LONGTEXT, photo BLOB, film MEDIUMBLOB, size ENUM('s','m','l'), colours SET('red','green','blue'), doc JSON, direction VECTOR(2),
  spot POINT, road LINESTRING, park POLYGON, stops MULTIPOINT, roads MULTILINESTRING, parks MULTIPOLYGON, mixed GEOMETRYCOLLECTION,
  shape GEOMETRY, doubled INT AS (tiny * 2) STORED, halved INT AS (small DIV 2) VIRTUAL, KEY (label), CHECK (id > 0));
INSERT INTO kinds VALUES (1, -128, 65535, -8388608, -9223372036854775808, 18446744073709551615, b'10100000101', -1234567890123456.7891, 1.5,
  -0.015625, FALSE, '1000-01-01', '9999-12-31 23:59:59.999999', '2024-02-29 12:34:56.789', '-838:59:58.000001', 2155, 'abc', 'Zürich', x'00ff', x'0001fe',
  'brief', REPEAT('story ', 900), REPEAT('saga 🗺 ', 9000), x'deadbeef', UNHEX(REPEAT('0102ff', 20000)), 'm', 'red,blue',
  '{"a": [1, 2.5, null, true], "b": {"c": "é"}}', STRING_TO_VECTOR('[1,2]'), POINT(1, 2), ST_GeomFromText('LINESTRING(0 0,1 1)'),
  ST_GeomFromText('POLYGON((0 0,4 0,4 4,0 0))'), ST_GeomFromText('MULTIPOINT(1 1,2 2)'), ST_GeomFromText('MULTILINESTRING((0 0,1 1),(2 2,3 3))'),
  ST_GeomFromText('MULTIPOLYGON(((0 0,1 0,1 1,0 0)))'), ST_GeomFromText('GEOMETRYCOLLECTION(POINT(1 1),LINESTRING(0 0,1 1))'),
  ST_GeomFromText('POINT(47.5 8.25)', 4326), DEFAULT, DEFAULT);
INSERT INTO kinds (id) VALUES (2);
CREATE TABLE places (id INT PRIMARY KEY, name VARCHAR(40), zone INT, height INT, note VARCHAR(40), spot POINT NOT NULL SRID 0,
  UNIQUE (name), KEY (zone, height), KEY (note(7)), SPATIAL KEY (spot));
INSERT INTO places WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
  SELECT i, CONCAT('place ', i), i % 7, i * 37 % 1000, CONCAT('note ', i), POINT(i % 30, i DIV 30) FROM n;
CREATE TABLE parcels (id INT PRIMARY KEY, spot POINT NOT NULL SRID 4258, SPATIAL KEY (spot));
INSERT INTO parcels VALUES (1, ST_GeomFromText('POINT(50.7 7.1)', 4258)), (2, ST_GeomFromText('POINT(7.1 50.7)', 4258));
CREATE TABLE visits (who VARCHAR(9), times INT);
INSERT INTO visits VALUES ('ann', 1), ('ann', 1), ('bo', NULL);
CREATE VIEW peaks AS SELECT id, height FROM places WHERE height > 995;
CALL dolt_tag('-m', 'the first release', 'v1');
CALL dolt_branch('edit'); CALL dolt_branch('again'); CALL dolt_branch('gone'); CALL dolt_branch('import');
SQL
edit again 3 200; edit gone 4 200
sleep 2

# The replica is away for longer than hold, while the log is pruned, so it is resynced.
end TERM replica-1
sql atlas -e "CALL dolt_branch('-D', 'gone', 'again'); CALL dolt_branch('again', 'v1')"
edit main 1 300
sleep 8
tell primary-1 gc --full; tell relay-1 gc --full
set_on_primary min_history 1d; set_on_primary hold 7d
sleep 2
serve replica-1
sleep 3

# A commit that has no bundle and is staged on disk, and then edits, which followers keep as deltas.
sql <<'SQL'
USE `atlas/import`;
CREATE TABLE tiles (id INT PRIMARY KEY, filler VARCHAR(2000));
INSERT INTO tiles SELECT a.id * 4 + b.id, CONCAT(a.id, b.id, REPEAT('tile ', 300)) FROM places a, places b WHERE b.id <= 4;
SQL
edit edit 2 900; edit again 5 100
sql atlas -e "CALL dolt_branch('side', 'main'); UPDATE \`atlas/side\`.places SET zone = 3 WHERE id = 5; UPDATE places SET zone = 2 WHERE id = 3;
  CALL dolt_merge('side', '-m', 'join side'); CALL dolt_tag('v2')"
sleep 3
mkdir "$out"
answers >"$out/backup.json"
tell relay-1 seed "$dir/backup"
answers replica-2 >/dev/null # this fills its disk cache
end KILL replica-1; end KILL replica-2; end KILL relay-1

# These last writes reach only the Raft log.
for node in $voters; do end TERM $node; done
set_on_primary sync_interval 1m
for node in $voters; do serve $node; done
sleep 6
edit main 6 100
sql atlas -e "INSERT INTO ledger.tickets (what) VALUES ('fourth'); CALL dolt_branch('-D', 'side'); CALL dolt_branch('last')"
answers >"$out/answers.json"
openssl x509 -in "$dir/ca.pem" -noout -subject | awk '{printf $NF}' >"$out/cluster"
for node in $voters; do end KILL $node; done

tar -C "$dir" --owner=0 --group=0 --sort=name --hard-dereference -c {primary-{1..3},relay-1,replica-{1,2}}/data backup |
  zstd -19 --long=27 >"$out/data.tar.zst"
