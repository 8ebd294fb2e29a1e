-- Keeps HAProxy's table of shards equal to the map that the cluster publishes. See haproxy.cfg.

local INTERVAL_MS = 1000
-- HAProxy names a table after the file that it starts from, and this one starts empty.
local TABLE = "/dev/null"
local SHARDS = 4096
-- A worker that was down has cold caches, so its shards return over this many seconds.
local RETURN_S = 20
-- After an outage of all, requests keep to their own workers for at most this long.
local RECOVERY_S = 10

local holders = {}
-- By worker, when it was last seen down.
local down_at = {}
local recovers_until

local function is_up(server)
    return server:get_stats()["status"]:match("^UP")
end

local function note_who_is_down()
    local now, is_any_up, are_all_up = core.now().sec, false, true
    for name, server in pairs(core.backends["workers"].servers) do
        if is_up(server) then
            is_any_up = true
        else
            down_at[name], are_all_up = now, false
        end
    end
    if not is_any_up then
        recovers_until = now + RECOVERY_S
        core.set_map(TABLE, "recovering", "yes")
    end
    if recovers_until then
        down_at = {}
        if are_all_up or now >= recovers_until then
            recovers_until = nil
            core.del_map(TABLE, "recovering")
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
