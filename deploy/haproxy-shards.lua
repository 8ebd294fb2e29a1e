-- Keeps HAProxy's table of shards equal to the map that the cluster publishes. See haproxy.cfg.

local INTERVAL_MS = 1000
-- HAProxy names a table after the file that it starts from, and this one starts empty.
local TABLE = "/dev/null"
local SHARDS = 4096

local holders = {}

local function fetch(server)
    local url = "http://" .. server:get_addr() .. "/shards"
    local answer = core.httpclient():get({ url = url, timeout = 2 * INTERVAL_MS })
    if answer.status == 403 then
        error("the sync nodes do not list this machine under trusted_proxies", 0)
    end
    return answer.status == 200 and answer.body
end

local function adopt(map)
    local wanted = {}
    for worker, shards in map:gmatch("\n(%S+)([^\n]*)") do
        for shard in shards:gmatch("%d+") do
            wanted[tonumber(shard)] = worker
        end
    end
    for shard = 0, SHARDS - 1 do
        if wanted[shard] and wanted[shard] ~= holders[shard] then
            core.set_map(TABLE, tostring(shard), wanted[shard])
            holders[shard] = wanted[shard]
            core.yield()
        end
    end
end

local function catch_up()
    for _, server in pairs(core.backends["workers"].servers) do
        local map = server:get_stats()["status"]:match("^UP") and fetch(server)
        if map then
            return adopt(map)
        end
    end
end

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
