-- Keeps HAProxy's table of shards equal to the map that the cluster publishes, and decides which
-- workers are down. See haproxy.cfg.

local INTERVAL_MS = 1000
local LOOK_EVERY_MS = 100
-- HAProxy names a table after the file that it starts from, and this one starts empty.
local TABLE = "/dev/null"
local SHARDS = 4096
-- A worker that was down has cold caches, so its shards return over this many seconds.
local RETURN_S = 20
-- A worker whose checks time out is only slow, if it has answered a client within this time.
local SLOW_S = 1
-- Once a quarter of the workers have been down for a moment, the rest carry their users. One of
-- those must fail for much longer, since its own would only swamp the next.
local MOMENT_S, PATIENCE_S = 2, 10
-- Once over half of the workers are down, requests keep to their own workers while over a tenth are
-- down and still expected. That lasts at most this long, counted from the last moment with none up.
local LONGEST_RECOVERY_S = 60
-- A worker is expected for this long after that began, and after each check that it refused.
local EXPECTED_S = 10

local holders = {}
-- Each is by worker, and says when it was last seen so.
local down_at, up_at, well_at, answered_at = {}, {}, {}, {}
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

local function note_who_is_down()
    local now, count, long_down, down = seconds(), 0, 0, {}
    local servers = core.backends["workers"].servers
    for name in pairs(servers) do
        count = count + 1
        long_down = long_down + (now > (up_at[name] or 0) + MOMENT_S and 1 or 0)
    end
    for name, server in pairs(servers) do
        if not judge(name, server, now, 4 * long_down >= count and PATIENCE_S or 0) then
            down_at[name], down[#down + 1] = now, name
        end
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
    down_at = {}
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

local function adopt(map)
    local wanted, now = {}, seconds()
    for worker, shards in map:gmatch("\n(%S+)([^\n]*)") do
        for shard in shards:gmatch("%d+") do
            wanted[tonumber(shard)] = worker
        end
    end
    for shard = 0, SHARDS - 1 do
        local worker = wanted[shard] or holders[shard]
        if down_at[worker] and now <= down_at[worker] + 0.5 + shard % RETURN_S then
            worker = nil
        end
        if worker ~= holders[shard] then
            if worker then
                core.set_map(TABLE, tostring(shard), worker)
            else
                core.del_map(TABLE, tostring(shard))
            end
            holders[shard] = worker
            core.yield()
        end
    end
end

local function catch_up()
    for _, server in pairs(core.backends["workers"].servers) do
        local map = is_up(server) and fetch(server)
        if map then
            return adopt(map)
        end
    end
end

-- Apart from fetching the map, which a hung worker holds up.
core.register_task(function()
    while true do
        note_who_is_down()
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
