#!/usr/bin/env bash
# Cuts the power of one node, of a majority and of all, under the fault check's load. Needs root.
#
# Each disk is an ext4 image on a loop device. A cut kills the node and keeps only what had reached
# the image, so unsynced writes are lost.
#
# Usage: power-cuts.sh HALYARD CHECK NEW_DIR [WRAPPER]
# With `eatmydata` as the wrapper, the nodes never sync and the check must fail.
set -euo pipefail
halyard=$(realpath "$1") check=$(realpath "$2") wrapper=${4:-env}
mkdir "$3" && cd "$3"
net=127.$((RANDOM % 254 + 1)).$((RANDOM % 256))
roles=(log log log store store store store store relay relay sync sync sync sync)
everyone=("${!roles[@]}")
pids=()

has_disk() { [[ ${roles[$1]} == log || ${roles[$1]} == store ]]; }

start() {
    for n in "$@"; do
        if has_disk "$n"; then mount -o loop,noinit_itable,commit=600 "$n.img" "$n"; fi
        "$wrapper" "$halyard" node --config "config/n$n.toml" >>"$n.log" 2>&1 &
        pids[n]=$!
    done
}

cut_power() {
    local victims=()
    for n in "$@"; do victims+=("${pids[n]}"); done
    # A node may have exited by itself, on finding its disk damaged.
    kill -KILL "${victims[@]}" 2>/dev/null || true
    wait "${victims[@]}" 2>/dev/null || true
    for n in "$@"; do
        has_disk "$n" || continue
        cp --sparse=always "$n.img" survived.img
        umount "$n"
        mv survived.img "$n.img"
    done
}

cat >plan.toml <<END
server_name = "halyard.test"
partitions = 16
clients = { open_registration = true, rate_limits = false }
federation.peers = { "remote.test" = "http://$net.100:8448", "flaky.test" = "http://$net.101:8448" }
END
for n in "${everyone[@]}"; do
    printf '[[nodes]]\nname = "n%s"\nroles = ["%s"]\n' "$n" "${roles[n]}"
    echo "address = \"$net.$((n + 1)):7400\""
    echo "admin_listen = \"$net.$((n + 1)):9400\""
    if [[ ${roles[n]} == sync ]]; then echo "client_listen = \"$net.$((n + 1)):8008\""; fi
    if has_disk "$n"; then
        echo "data_dir = \"$PWD/$n/data\""
        mkdir "$n" && truncate -s 2G "$n.img" && mkfs.ext4 -q "$n.img"
    fi
done >>plan.toml
"$halyard" cluster plan plan.toml --out config >/dev/null

start "${everyone[@]}"
trap 'cut_power "${everyone[@]}"; rm ./*.img' EXIT
HALYARD_ADMIN_PASSWORD=$("$halyard" admin --config config/n0.toml page | sed -n 's/^password: //p')
export HALYARD_ADMIN_PASSWORD
"$check" record "http://$net".{11..14}:8008 --remotes "$net".{100,101}:8448 --seconds 100 --pace 3 \
    --admin "http://$net".{1..14}:9400 --out record.json >load.log &
load=$!
until [[ -s load.log ]]; do
    kill -0 $load
    sleep 0.2
done
# The accounts and rooms are made safe in any case, so that a failure names lost writes.
kill -STOP $load
sleep 1
sync --file-system ./?/data
kill -CONT $load

for victims in 3 0 "0 1 3 4 5 6" "${everyone[*]}" "1 2 4 5 6 7" "${everyone[*]}" "${everyone[*]}"; do
    sleep 10
    echo "cutting the power of nodes $victims"
    read -ra nodes <<<"$victims"
    cut_power "${nodes[@]}"
    start "${nodes[@]}"
done
wait $load
echo "[[\"power cuts\", \"Beyond\", 0, $(date +%s%3N)]]" >outages.json
"$check" judge record.json --outages outages.json
