-- Reads for sysbench, on RelayChain, MariaDB or PostgreSQL. Run `sysbench oltp_read_only prepare` and then this
-- script's `prepare`. With --text, each query checks how many rows it got.
sysbench.cmdline.options = {
  query = {"point, range, sum, order, distinct, index, join, box, filter or top", "point"},
  text = {"Send text, and not prepared statements", false},
  table_size = {"Rows in sbtest1", 1000000},
}

local places, owners = 200000, 20000

local function is_postgres() return sysbench.sql.driver():name() == "pgsql" end

function prepare()
  local con = sysbench.sql.driver():connect()
  con:query("CREATE TABLE owners (id INT PRIMARY KEY, name VARCHAR(40) NOT NULL)")
  con:query("CREATE TABLE places (id INT PRIMARY KEY, owner INT NOT NULL, tile INT NOT NULL, name VARCHAR(40) NOT NULL," ..
    " spot POINT NOT NULL)")
  con:bulk_insert_init("INSERT INTO owners VALUES")
  for id = 1, owners do con:bulk_insert_next(string.format("(%d, 'owner number %d')", id, id)) end
  con:bulk_insert_done()
  math.randomseed(1)
  con:bulk_insert_init("INSERT INTO places VALUES")
  for id = 1, places do
    -- An owner's 10 places and a tile's 20 lie far apart in the table.
    con:bulk_insert_next(string.format("(%d, %d, %d, 'place number %d', POINT(%.3f, %.3f))",
      id, id * 7919 % owners + 1, id % 10000 + 1, id, math.random() * 1000, math.random() * 1000))
  end
  con:bulk_insert_done()
  con:query("CREATE INDEX by_owner ON places (owner)")
  con:query("CREATE INDEX by_tile ON places (tile)")
  con:query(is_postgres() and "CREATE INDEX by_spot ON places USING gist (spot)" or "CREATE SPATIAL INDEX by_spot ON places (spot)")
end

local function one_of(count) return function() return {sysbench.rand.uniform(1, count)} end end

local function range()
  local first = sysbench.rand.uniform(1, sysbench.opt.table_size - 99)
  return {first, first + 99}
end

local function box()
  local x, y = sysbench.rand.uniform(0, 990), sysbench.rand.uniform(0, 990)
  if is_postgres() then return {string.format("(%d,%d),(%d,%d)", x, y, x + 10, y + 10)} end
  return {string.format("POLYGON((%d %d,%d %d,%d %d,%d %d,%d %d))", x, y, x + 10, y, x + 10, y + 10, x, y + 10, x, y)}
end

function thread_init()
  local inside = is_postgres() and "spot <@ CAST(CAST(? AS text) AS box)" or "MBRContains(ST_GeomFromText(?), spot)"
  local hundred = " FROM sbtest1 WHERE id BETWEEN ? AND ?"
  text, draw, least, most = unpack(({
    point = {"SELECT c FROM sbtest1 WHERE id = ?", one_of(sysbench.opt.table_size), 1, 1},
    range = {"SELECT c" .. hundred, range, 100, 100},
    sum = {"SELECT SUM(k)" .. hundred, range, 1, 1},
    order = {"SELECT c" .. hundred .. " ORDER BY c", range, 100, 100},
    distinct = {"SELECT DISTINCT c" .. hundred .. " ORDER BY c", range, 100, 100},
    top = {"SELECT id, c" .. hundred .. " ORDER BY k DESC, id LIMIT 5", range, 5, 5},
    filter = {"SELECT id, name FROM places WHERE tile = ? AND name > 'place number 5'", one_of(10000), 0, 20},
    index = {"SELECT id, name FROM places WHERE owner = ?", one_of(owners), 10, 10},
    join = {"SELECT p.id, p.name, o.name FROM places p JOIN owners o ON o.id = p.owner WHERE p.tile = ?", one_of(10000), 20, 20},
    box = {"SELECT id, name FROM places WHERE " .. inside, box, 0, 60},
  })[sysbench.opt.query])
  con = sysbench.sql.driver():connect()
  if sysbench.opt.text then return end
  statement, params = con:prepare(text), {}
  for i, value in ipairs(draw()) do
    params[i] = type(value) == "number" and statement:bind_create(sysbench.sql.type.INT) or
      statement:bind_create(sysbench.sql.type.VARCHAR, 200)
  end
  statement:bind_param(unpack(params))
end

local function as_text(values)
  local i = 0
  return (text:gsub("%?", function()
    i = i + 1
    return type(values[i]) == "number" and values[i] or "'" .. values[i] .. "'"
  end))
end

function event()
  if statement then
    for i, value in ipairs(draw()) do params[i]:set(value) end
    statement:execute()
  else
    local result = con:query(as_text(draw()))
    local count = result and result.nrows or 0
    assert(least <= count and count <= most, "wrong number of rows")
  end
end
