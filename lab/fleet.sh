#!/usr/bin/env bash
# One machine's part in a run on separate machines. For tests only: the secrets are public.
#
#   fleet.sh FLEET ME start                    start what FLEET gives to the machine ME; again after a crash
#   fleet.sh FLEET ME await                    wait until all is up
#   fleet.sh FLEET ME load WORKLOAD [FLAG...]  do that, and run `lab load` from here
#   fleet.sh FLEET ME stop                     kill what was started here
#   fleet.sh FLEET ME cpu FROM TO              CPU-seconds here between two Unix times, and peak MiB, by program
#
# FLEET is a file, the same on all machines, with a line for each job. A machine may have several.
#
#   coordinator 192.0.2.1
#   ceph        192.0.2.2
#   sites       192.0.2.3 4      so many processes
#   workers     192.0.2.4 25 a   so many, in this rack. They are named a-LINE-1, a-LINE-2 and so on
#   renderer    192.0.2.4 3      with so many browsers. It is named rLINE
#
#   FLEET_BIN    holds fairshare and lab (default: on the PATH)
#   FLEET_DATA   the nodes' data (.cache/fleet/data)
#   FLEET_LOGS   their logs, and the record of a load (.cache/fleet/logs)
#   FLEET_FLAGS  more flags for the coordinators
#   FLEET_WORKER each worker's cores, slots and memory (1 64 512MiB)
#   FLEET_DNS    if set, workers look the sites up, as a workload with "dns: true" expects. That needs root
#                and iptables, and leaves a route, rules for 240.0.0.0/4 and a larger nf_conntrack_max on the workers' machines.
#                The first machine with sites then serves the third parties, and the others all else
#
# scripts/ceph.sh describes Ceph's settings.
set -euo pipefail

(($# >= 3)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
fleet=$1 me=$2
repository=$(realpath "$(dirname "$0")/..")
data=${FLEET_DATA:-$repository/.cache/fleet/data}
logs=${FLEET_LOGS:-$repository/.cache/fleet/logs}
export PATH=${FLEET_BIN:+$FLEET_BIN:}$PATH
export FAIRSHARE_TOKEN=0123456789abcdef0123456789abcdef AWS_ACCESS_KEY_ID=fairshare AWS_SECRET_ACCESS_KEY=fairshare-tests
read -r cores slots memory <<<"${FLEET_WORKER:-1 64 512MiB}"
mkdir -p "$data" "$logs"

commas() { local IFS=, && echo "$*"; }
addresses() { awk -v job="$1" '$1 == job {print $2}' "$fleet"; }
mapfile -t coordinators < <(addresses coordinator)
mapfile -t cephs < <(addresses ceph)
mapfile -t sites < <(awk '$1 == "sites" {for (i = 0; i < $3; i++) print $2 ":" 7800 + i}' "$fleet")

# store N COUNT: the store's URL, with so many of its gateways, beginning with the Nth.
store() {
	local i endpoints=
	for ((i = 0; i < $2 && i < ${#cephs[@]}; i++)); do
		endpoints+="&endpoint=http://${cephs[($1 + i) % ${#cephs[@]}]}:6840"
	done
	echo "s3://fairshare?${endpoints#&}"
}

# running NAME: whether its recorded pid is still the process that was started.
running() { [[ -s $logs/$1.pid ]] && grep -qsa "FLEET_PROCESS=$1" "/proc/$(<"$logs/$1.pid")/environ"; }

# spawn NAME COMMAND...
spawn() {
	running "$1" && return
	FLEET_PROCESS=$1 "${@:2}" >>"$logs/$1.log" 2>&1 </dev/null &
	echo $! >"$logs/$1.pid"
}

start_coordinator() {
	local i name peers=()
	for i in "${!coordinators[@]}"; do
		peers+=("c$i=${coordinators[i]}:7700")
		if [[ ${coordinators[i]} == "$me" ]]; then name=c$i; fi
	done
	# shellcheck disable=SC2086
	spawn "$name" fairshare coordinator --name "$name" --data "$data/$name" --listen 0.0.0.0:7700 \
		--peers "$(commas "${peers[@]}")" --store "$(store 0 ${#cephs[@]})" ${FLEET_FLAGS:-}
}

# route_sites sends each block of the sites' addresses to the server that has it. See web.ListenAmong.
route_sites() {
	local i
	ip route replace 240.0.0.0/4 dev lo src "$me"
	{
		printf '%s\n' '*nat' ':LAB -' '-I OUTPUT -d 240.0.0.0/4 -j LAB'
		for i in "${!sites[@]}"; do
			echo "-A LAB -p tcp -d $((240 + i / 16)).$((i % 16 * 16)).0.0/12 -j DNAT --to-destination ${sites[i]}"
		done
		printf '%s\n' COMMIT '*filter' '-I OUTPUT -d 240.0.0.0/4 -j DROP' COMMIT
	} | iptables-restore --noflush
	# Those rules track every connection, and the kernel drops new ones once its table is full.
	sysctl -qw net.netfilter.nf_conntrack_max=2000000
}

# start_workers LINE COUNT RACK
start_workers() {
	local i name resolvers reach=(--connect-to "*.test=$(commas "${sites[@]}")")
	mapfile -t resolvers < <(printf '%s\n' "${sites[@]}" | grep "^$me:" || printf '%s\n' "${sites[@]}")
	if [[ ${FLEET_DNS:-} ]]; then route_sites; fi
	for ((i = 1; i <= $2; i++)); do
		name=$3-$1-$i
		if [[ ${FLEET_DNS:-} ]]; then reach=(--allow-net 240.0.0.0/4 --resolver "${resolvers[($1 * $2 + i) % ${#resolvers[@]}]}"); fi
		GOMAXPROCS=$cores spawn "$name" fairshare worker --name "$name" --rack "$3" --data "$data/$name" --slots "$slots" --memory "$memory" \
			--join "$(commas "${coordinators[@]/%/:7700}")" --store "$(store $(($1 * $2 + i)) 4)" "${reach[@]}"
	done
}

start_ceph() {
	local i
	for i in "${!cephs[@]}"; do
		if [[ ${cephs[i]} == "$me" ]]; then
			spawn ceph bash "$repository/scripts/ceph.sh" host "$i" "$(commas "${cephs[@]}")"
		fi
	done
}

start_sites() {
	local i
	for ((i = 0; i < $1; i++)); do
		# They stand for other people's machines, so they should not wait for our workers.
		GOMAXPROCS=4 GOGC=300 spawn "sites$i" nice -n -10 lab web --listen "$me:$((7800 + i))" ${FLEET_DNS:+--dns "$(commas "${sites[@]}")"}
	done
}

start() {
	local job address count rack line=0
	spawn meter bash "$0" "$fleet" "$me" meter
	while read -r job address count rack; do
		((++line))
		[[ $address == "$me" ]] || continue
		case $job in
		coordinator) start_coordinator ;;
		ceph) start_ceph ;;
		renderer)
			spawn "r$line" fairshare renderer --name "r$line" --data "$data/r$line" --browsers "$count" \
				--join "$(commas "${coordinators[@]/%/:7700}")" --store "$(store $line 4)"
			;;
		workers) start_workers $line "$count" "$rack" ;;
		sites) start_sites "$count" ;;
		esac
	done <"$fleet"
}

# meter prints, every five seconds, lines of: Unix time, program, CPU ticks so far, most resident pages.
# Words in capitals stand for the whole machine. Its cores are BUSY (partly in the KERNEL, and with INTERRUPTS, which are mostly the network's),
# STOLEN by its host, idle while a program waits for the DISK, or IDLE. SHORT is the time in which some program waited for a core.
meter() {
	while :; do
		{ head -qn1 /proc/stat /proc/pressure/cpu || true; cat /proc/[0-9]*/stat || true; } 2>/dev/null | awk -v now="$EPOCHSECONDS" '
			function put(what, ticks) {printf "%s %s %d 0\n", now, what, ticks}
			$1 == "cpu" {put("BUSY", $2 + $3 + $4 + $7 + $8); put("KERNEL", $4); put("INTERRUPTS", $7 + $8); put("STOLEN", $9); put("DISK", $6); put("IDLE", $5); next}
			$1 == "some" {put("SHORT", substr($5, 7) / 10000); next}
			NF == 52 && $24 > 2000 {p = substr($2, 2, length($2) - 2); ticks[p] += $14 + $15; if ($24 > most[p]) most[p] = $24}
			END {for (p in ticks) print now, p, ticks[p], most[p]}'
		sleep 5
	done
}

cpu() {
	awk -v from="$1" -v to="$2" '$1 >= from && $1 <= to {
			if ($2 in last && $3 > last[$2]) used[$2] += $3 - last[$2]
			last[$2] = $3; if ($4 > most[$2]) most[$2] = $4
		} END {for (p in used) printf "%s %d %d\n", p, used[p] / 100, most[p] / 256}' "$logs/meter.log"
}

all_up() {
	local gateway workers view
	for gateway in "${cephs[@]}"; do curl -fsm 2 -o /dev/null "http://$gateway:6840" || return; done
	workers=$(awk '$1 == "workers" {n += $3} END {print n}' "$fleet")
	view=$(curl -fsm 2 -H "Authorization: Bearer $FAIRSHARE_TOKEN" "http://${coordinators[0]}:7700/v1/cluster") &&
		grep -Eq "\"slots\": ?$((slots * workers))\b" <<<"$view" &&
		(($(grep -Eo '"name": ?"r[0-9]+"' <<<"$view" | wc -l) == $(addresses renderer | wc -l)))
}

await() { until all_up; do sleep 1; done; }

load() {
	local urls=("${coordinators[@]/#/http://}")
	await
	lab load "$@" --out "$logs/run" --api "$(commas "${urls[@]/%/:7700}")" --web "$(commas "${sites[@]}")"
}

stop() {
	local file
	for file in "$logs"/*.pid; do
		if running "$(basename "$file" .pid)"; then kill -KILL "$(<"$file")"; fi
	done
	bash "$repository/scripts/ceph.sh" stop
}

case $3 in
start | await | load | stop | meter | cpu) "$3" "${@:4}" ;;
*) echo "fleet.sh: no command $3" >&2 && exit 2 ;;
esac
