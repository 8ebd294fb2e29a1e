-- Keeps HAProxy's table of shards equal to the deal that the cluster publishes, and decides which
-- workers are down. See haproxy.cfg.

local INTERVAL_MS = 500
local LOOK_EVERY_MS = 50
-- HAProxy names a table after the file that it starts from, and this one starts empty.
local TABLE = "/dev/null"
local SHARDS = 4096
-- A worker whose checks time out is only slow, if it has answered a client within this time.
local SLOW_S = 0.6
-- Once a quarter of the workers have been down for a moment, the rest carry their users. One of
-- those must fail for much longer, since its own would only swamp the next.
local MOMENT_S, PATIENCE_S = 2, 10
-- Once over half of the workers are down, requests keep to their own workers while over a tenth are
-- down and still expected. That lasts at most this long, counted from the last moment with none up.
local LONGEST_RECOVERY_S = 60
-- A worker is expected for this long after that began, and after each check that it refused.
local EXPECTED_S = 10
-- A worker that is told to stop closes its port, and then gives the requests under way 5 s.
local FINISHING_S = 6

-- By shard: the workers that the deal lists, best first, and what the table says.
local holders, entries = {}, {}
-- The deal's text, and when the request for it began.
local deal, read_at = nil, 0
-- The names of the workers that are up, in HAProxy's order.
local up = {}
-- Each is by worker, and says when it was last seen so.
local down_at, up_at, well_at, answered_at, cut_at = {}, {}, {}, {}, {}
-- By worker, how many it has given to clients.
local responses = {}
local recovers_since, were_most_down

local function seconds()
    local now = core.now()
    return now.sec + now.usec / 1e6
end

local function is_up(server)
    return server:get_stats()["status"]:match("^UP")
end

-- What `hash-type map-based sdbm` makes of a key: a place among the workers that are up.
local function place_of(key)
    local hash = 0
    for _, byte in ipairs({ key:byte(1, -1) }) do
        hash = (hash * 65599 + byte) & 0xffffffff
    end
    return hash % #up + 1
end

local function note_who_is_up(servers)
    local now_up = {}
    for name, server in pairs(servers) do
        now_up[#now_up + 1] = is_up(server) and name or nil
    end
    table.sort(now_up, function(one, other)
        return tonumber(servers[one]:get_stats()["sid"]) < tonumber(servers[other]:get_stats()["sid"])
    end)
    up = now_up
    local keys, found, number = {}, 0, 0
    while found < #up do
        -- Digits alone would reach some places only after a long search, if 64 workers are up.
        local key = "#" .. string.char(48 + number % 64) .. number // 64
        local name = up[place_of(key)]
        found, keys[name] = found + (keys[name] and 0 or 1), keys[name] or key
        number = number + 1
    end
    for place, name in ipairs(up) do
        core.set_map(TABLE, keys[name], keys[up[place % #up + 1]])
    end
    for name in pairs(servers) do
        core.set_map(TABLE, "@" .. name, keys[name] or name)
    end
end

-- Marks it down if that is due, and says whether it is up.
local function judge(name, server, now, patience)
    local stats = server:get_stats()
    local check = stats["check_status"] or ""
    local count = stats["hrsp_2xx"] + stats["hrsp_4xx"]
    if count ~= (responses[name] or 0) or check:match("L7STS") then
        responses[name], answered_at[name] = count, now
    end
    if not stats["status"]:match("^UP") then
        return false
    end
    up_at[name] = now
    local left, fall = stats["status"]:match("(%d+)/(%d+)")
    local has_failed_twice = left and fall - left >= 2 and not check:match("INI")
    local is_slow = check:match("TOUT") and now < (answered_at[name] or 0) + SLOW_S
    if not has_failed_twice or is_slow then
        well_at[name] = now
    elseif now >= (well_at[name] or 0) + patience then
        server:check_force_down()
        return false
    end
    return true
end

-- Once for each time that it goes down. If it refuses connections, it has ended them or is finishing them.
local function cut_requests(name, server, now)
    local since = up_at[name] or 0
    if (cut_at[name] or 0) >= since then
        return
    end
    local stats = server:get_stats()
    -- While a check is under way, which the star says, the last one's text is gone.
    local refuses = (stats["last_chk"] or ""):match("refused") or stats["check_status"] == "* L4CON"
    if now >= since + FINISHING_S or not refuses then
        cut_at[name] = now
        server:shut_sess()
    end
end

local last_down

local function note_who_is_down()
    local now, count, long_down, down = seconds(), 0, 0, {}
    local servers = core.backends["sync_nodes"].servers
    for name in pairs(servers) do
        count = count + 1
        long_down = long_down + (now > (up_at[name] or 0) + MOMENT_S and 1 or 0)
    end
    for name, server in pairs(servers) do
        if not judge(name, server, now, 4 * long_down >= count and PATIENCE_S or 0) then
            down_at[name], down[#down + 1] = now, name
            cut_requests(name, server, now)
        end
    end
    table.sort(down)
    if last_down ~= table.concat(down, " ") then
        last_down = table.concat(down, " ")
        note_who_is_up(servers)
    end
    local are_most_down = 2 * #down > count
    if #down == count or are_most_down and not were_most_down and not recovers_since then
        recovers_since = now
        core.set_map(TABLE, "recovering", "yes")
    end
    were_most_down = are_most_down
    if not recovers_since then
        return
    end
    local expected = 0
    for _, name in ipairs(down) do
        if now < math.max(answered_at[name] or 0, recovers_since) + EXPECTED_S then
            expected = expected + 1
        end
    end
    if 10 * expected <= count or now >= recovers_since + LONGEST_RECOVERY_S then
        recovers_since = nil
        core.del_map(TABLE, "recovering")
        for _, name in ipairs(down) do
            servers[name]:shut_sess()
        end
    end
end

local function fetch(server)
    local url = "http://" .. server:get_addr() .. "/shards"
    local answer = core.httpclient():get({ url = url, timeout = 2 * INTERVAL_MS })
    if answer.status == 403 then
        error("the sync nodes do not list this machine under trusted_proxies", 0)
    end
    return answer.status == 200 and answer.body
end

-- A later line outranks an earlier one.
local function parse(text)
    local listed = {}
    for worker, shards in text:gmatch("\n(%S+)([^\n]*)") do
        for shard in shards:gmatch("%d+") do
            shard = tonumber(shard)
            listed[shard] = listed[shard] or {}
            table.insert(listed[shard], 1, worker)
        end
    end
    return listed
end

local function catch_up()
    for _, name in ipairs(up) do
        local began = seconds()
        local text = fetch(core.backends["sync_nodes"].servers[name])
        if text then
            holders, deal, read_at = text == deal and holders or parse(text), text, began
            return
        end
    end
end

-- A worker that has been down may have restarted since the deal was read, so it comes after the other
-- holders. A shard with fewer than two that are up gets others, which share such shards evenly.
local function entry_of(shard, standing, others)
    local listed, order = holders[shard] or {}, {}
    for _, wanted in ipairs({ "trusted", "back" }) do
        for _, name in ipairs(listed) do
            order[#order + 1] = standing[name] == wanted and name or nil
        end
    end
    for nth = 0, math.min(#others, 2) - 1 do
        local name = others[(shard + nth) % #others + 1]
        order[#order + 1] = name ~= order[1] and name or nil
    end
    local first = recovers_since and listed[1] or order[1]
    return first and first .. "/@" .. (order[2] or first)
end

local written_deal, written_for

local function write_table()
    local standing, summary = {}, { tostring(recovers_since) }
    for _, name in ipairs(up) do
        standing[name] = (down_at[name] or -1) < read_at and "trusted" or "back"
        summary[#summary + 1] = name .. standing[name]
    end
    if written_deal == deal and written_for == table.concat(summary) then
        return
    end
    written_deal, written_for = deal, table.concat(summary)
    for shard = 0, SHARDS - 1 do
        local entry = entry_of(shard, standing, up)
        if entry and entry ~= entries[shard] then
            core.set_map(TABLE, tostring(shard), entry)
            entries[shard] = entry
            core.yield()
        end
    end
end

-- Apart from fetching the deal, which a hung worker holds up.
core.register_task(function()
    while true do
        note_who_is_down()
        core.msleep(LOOK_EVERY_MS)
    end
end)

core.register_task(function()
    while true do
        write_table()
        core.msleep(LOOK_EVERY_MS)
    end
end)

core.register_task(function()
    local last_failure
    while true do
        local _, failure = pcall(catch_up)
        if failure and failure ~= last_failure then
            core.Warning("Not following the map of shards: " .. tostring(failure))
        end
        last_failure = failure
        core.msleep(INTERVAL_MS)
    end
end)
