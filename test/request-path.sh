#!/usr/bin/env bash
# Measures the request path on three pinned nodes over loopback TLS.
# Usage: make build && test/request-path.sh (sparse | overload | neighbor)...
# Needs 24 cores, jq and taskset.
set -euo pipefail

binary=${BINARY:-bin/cellindex}
directory=$(mktemp -d)
region=$directory/region
generator_count=8
trap 'stop_region; rm -rf "$directory"' EXIT

# start_region CELL_COUNT CORES_PER_NODE
start_region() {
	GOMAXPROCS=$2 "$binary" dev --data-dir "$region" --nodes 3 --cells "$1" --base-port 0 --tls &>"$directory/dev.log" &
	region_pid=$!
	until [[ -f $region/region.json ]]; do kill -0 "$region_pid"; sleep 0.1; done
	for index in 0 1 2; do
		taskset -acp "$((index * $2))-$((index * $2 + $2 - 1))" "$(jq ".nodes[$index].pid" "$region/region.json")" >/dev/null
	done
}

stop_region() {
	[[ -z ${region_pid:-} ]] || { kill "$region_pid"; wait "$region_pid" || true; }
	region_pid=
	rm -rf "$region"
}

run_cli() {
	taskset -c "12-$(($(nproc) - 1))" "$binary" --certs-dir "$region/certs/operator" \
		--endpoints "$(jq -r '.endpoints | join(",")' "$region/region.json")" "$@"
}

# run_generators ARGUMENT... replaces {} by the index of each generator.
run_generators() (
	for ((index = 0; index < generator_count; index++)); do
		GOMAXPROCS=2 run_cli bench "${@//\{\}/$index}" --objects 200000 \
			--generator-count $generator_count --generator-index $index &>>"$directory/generators.log" &
	done
	wait
)

# run_load NAME ARGUMENT... prints the merged report as JSON.
run_load() {
	run_generators --skip-preload --duration 4s --warmup 2s --result-file "$directory/$1-{}.json" "${@:2}"
	run_cli bench report --output json --window-seconds 4 "$directory/$1"-*.json 2>/dev/null || true
}

# print_summary LABEL prints latencies as p50/p99 in milliseconds.
print_summary() {
	jq -r --arg name "$1" '"\($name): \(.achieved_rate | round) of \(.offered_rate | round)/s, \(.cpu_microseconds_per_call // 0 | round) us, "
		+ ([.operations[:2][] | "\(.operation) \(.region.p50_ms)/\(.region.p99_ms)"] | join(" ")) + ", wrong \(.wrong_answer_count)"'
}

# Each node gets 6,250 calls/s, spread over so many connections that few calls share a frame.
measure_sparse() {
	start_region 8 4
	run_generators preload
	run_load sparse --rate 18750 | print_summary sparse
	run_load saturated --concurrency 512 | print_summary saturated
}

measure_overload() {
	start_region 1 2
	run_generators preload
	run_load peak --concurrency 256 | tee "$directory/peak" | print_summary peak
	# Clients queue calls for seconds, so a short run would count only their backlog from the warm-up.
	run_load overload --warmup 6s --duration 20s --rate "$(jq '.achieved_rate * 3' "$directory/peak")" | print_summary "3x overload"
}

# One bucket overloads its cell, which shares every node with three other cells.
measure_neighbor() {
	local flood=(--workload examples/workloads/single-bucket.yaml) flooded_cell
	start_region 4 2
	run_generators preload
	run_generators preload "${flood[@]}"
	flooded_cell=$(run_cli bucket locate single-0/bucket-0 --output json | jq -r .cell)
	measure_other_cells alone "$flooded_cell"
	run_load flood "${flood[@]}" --rate 500000 | print_summary flood &
	measure_other_cells "during the flood" "$flooded_cell"
	wait $!
}

measure_other_cells() {
	run_load other --rate 4000 --watch-cells "$2" | jq -r --arg name "$1" 'def format: "\(.p50_ms)/\(.p99_ms), errors \(.error_count)";
		.windows[0] | "\($name): other cells \(.other_cells | format); other accounts of the cell \(.watched_cells | format)"'
}

for scenario in "$@"; do
	"measure_$scenario"
	stop_region
done
