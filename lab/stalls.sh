#!/usr/bin/env bash
# Measures a minute of starts through one fault that leaves a quorum. It needs root, as each
# coordinator gets a network namespace of its own. Nothing that it makes outlasts it but OUT.
#
#   stalls.sh FAULT OUT [FLAG...]    the flags are those of `lab load`
#
#   rack     the leader and a quarter of the workers fall silent to the end, as if they had lost power
#   frozen   the leader freezes for 10 s, and later a follower does
#   disk     each sync of the leader takes SYNC_MS (200) longer, from then on. This needs strace
#   cuts     each coordinator in turn is cut off for 15 s, with 3 s between the cuts
#
# FAIRSHARE and LAB name the programs, if they are not on the PATH.
set -euo pipefail

(($# >= 2)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
[[ $$ == 1 ]] || exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fault=$1 out=$2 fairshare=${FAIRSHARE:-fairshare} lab=${LAB:-lab}
export FAIRSHARE_TOKEN=0123456789abcdef0123456789abcdef
mkdir -p "$out" /run/netns
mount -t tmpfs none /run/netns
data=$(mktemp -d)
trap 'kill -KILL "${pid[@]}"; wait 2>/dev/null; rm -rf "$data"' EXIT
declare -A pid

# spawn NAME COMMAND...
spawn() {
	"${@:2}" >"$out/$1.log" 2>&1 &
	pid[$1]=$!
}

api() { curl -fsm 2 -H "Authorization: Bearer $FAIRSHARE_TOKEN" "http://192.0.2.1:7700$1"; }
leader() { api /v1/cluster | grep -Eo '"leader": ?"c[1-3]' | grep -o '.$'; }

# note WHAT NODES [SECONDS]: a line for the audit, of a fault that begins now.
note() { echo "$EPOCHREALTIME $1 $2 ${3:+$((EPOCHSECONDS + $3 + 1))}" >>"$out/faults.txt"; }

start() {
	local i join=192.0.2.1:7700,192.0.2.2:7700,192.0.2.3:7700
	ip link set lo up
	ip link add switch up type bridge
	ip address add 192.0.2.9/24 dev switch
	for i in 1 2 3; do
		ip netns add c$i
		ip link add c$i up master switch type veth peer name eth0 netns c$i
		ip -n c$i address add 192.0.2.$i/24 dev eth0
		ip -n c$i link set eth0 up
		ip -n c$i link set lo up
		spawn c$i ip netns exec c$i "$fairshare" coordinator --name c$i --data "$data/c$i" --listen 192.0.2.$i:7700 \
			--peers c1=192.0.2.1:7700,c2=192.0.2.2:7700,c3=192.0.2.3:7700 --store "file://$data/store"
	done
	spawn sites "$lab" web --listen 127.0.0.1:7800
	for i in {1..12}; do
		GOMAXPROCS=1 spawn w$i "$fairshare" worker --name w$i --rack r$((i % 4)) --data "$data/w$i" \
			--join $join --store "file://$data/store" --connect-to '*.test=127.0.0.1:7800'
	done
	until api /v1/cluster | grep -Eq '"slots": ?768\b'; do sleep 1; done
}

# freeze SECONDS NODE...
freeze() {
	local name pids=() IFS=,
	for name in "${@:2}"; do pids+=("${pid[$name]}"); done
	note freeze "${*:2}" "$1"
	kill -STOP "${pids[@]}"
	sleep "$1"
	kill -CONT "${pids[@]}"
}

strike() {
	local i first
	first=$(leader)
	case $fault in
	rack)
		freeze 55 "c$first" w4 w8 w12
		;;
	frozen)
		freeze 10 "c$first"
		sleep 10
		freeze 10 "c$(($(leader) % 3 + 1))"
		;;
	disk)
		note slow "c$first"
		spawn strace strace -f -p "${pid[c$first]}" -o /dev/null -e trace=fsync,fdatasync -e "inject=fsync,fdatasync:delay_exit=${SYNC_MS:-200}ms"
		;;
	cuts)
		for i in 0 1 2; do
			i=c$(((first + i - 1) % 3 + 1))
			note cut $i 15
			ip link set $i nomaster
			sleep 15
			ip link set $i master switch
			sleep 3
		done
		;;
	*) echo "stalls.sh: no fault $fault" >&2 && exit 2 ;;
	esac
}

start
"$lab" load stalls --out "$out/run" --web 127.0.0.1:7800 --api http://192.0.2.1:7700,http://192.0.2.2:7700,http://192.0.2.3:7700 "${@:3}" >"$out/load.log" 2>&1 &
load=$!
sleep 10
strike
wait $load || cat "$out/load.log"
"$lab" audit "$out/run" --faults "$out/faults.txt"
