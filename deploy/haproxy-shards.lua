-- Keeps HAProxy's table of shards equal to the map that the cluster publishes. See haproxy.cfg.

local INTERVAL_MS = 1000
-- HAProxy names a table after the file that it starts from, and this one starts empty.
local TABLE = "/dev/null"
local SHARDS = 4096
-- A worker that was down has cold caches, so its shards return over this many seconds.
local RETURN_S = 20
-- Once over half of the workers are down, requests keep to their own workers while over a tenth are
-- down and still expected. That lasts at most this long, counted from the last moment with none up.
local LONGEST_RECOVERY_S = 60
-- A worker is expected for this long after that began, and after each check that it refused.
local EXPECTED_S = 10

local holders = {}
-- By worker, when it was last seen down, and when it last answered a check.
local down_at, answered_at = {}, {}
local recovers_since, were_most_down

local function is_up(server)
    return server:get_stats()["status"]:match("^UP")
end

local function note_who_is_down()
    local now, count, down = core.now().sec, 0, {}
    local servers = core.backends["workers"].servers
    for name, server in pairs(servers) do
        count = count + 1
        if not is_up(server) then
            down_at[name], down[#down + 1] = now, name
            if (server:get_stats()["check_status"] or ""):match("L7STS") then
                answered_at[name] = now
            end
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
    local wanted, now = {}, core.now().sec
    for worker, shards in map:gmatch("\n(%S+)([^\n]*)") do
        for shard in shards:gmatch("%d+") do
            wanted[tonumber(shard)] = worker
        end
    end
    for shard = 0, SHARDS - 1 do
        local worker = wanted[shard] or holders[shard]
        if down_at[worker] and now <= down_at[worker] + shard % RETURN_S then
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
        core.msleep(INTERVAL_MS // 4)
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
