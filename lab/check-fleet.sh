#!/usr/bin/env bash
# One machine's part in the check of the promises on separate machines. It needs root, iptables, and clocks that agree within 0.1 s.
#
#   check-fleet.sh FLEET ME SEED START [FLAG...]   run it on all machines at once, and again on one that has lost power
#   check-fleet.sh FLEET - SEED START              print the plan of faults
#
# FLEET and the variables are those of fleet.sh, and the flags those of `lab load`.
# The first machine with sites plays the users, and should have no other job.
# START is the Unix time at which the load begins. Allow three minutes for Ceph; from then on it takes about 18.
#
# Every machine works out the same plan from SEED, and does its own part of it. Only the plan's losses of power are left
# to you. Note them in power.txt among the users' logs, as lab/README.md describes. The check has passed if every machine says PASS.
set -euo pipefail

(($# >= 4)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
fleet=$1 me=$2 seed=$3 start=$4 flags=("${@:5}")
here=$(realpath "$(dirname "$0")")
export FLEET_DATA=${FLEET_DATA:-$here/../.cache/fleet/data} FLEET_LOGS=${FLEET_LOGS:-$here/../.cache/fleet/logs}
export CEPH_DIR=${CEPH_DIR:-$FLEET_DATA/ceph} PATH=${FLEET_BIN:+$FLEET_BIN:}$PATH FAIRSHARE_TOKEN=0123456789abcdef0123456789abcdef
logs=$FLEET_LOGS

machines() { awk -v job="$1" '$1 ~ job && !seen[$2]++ {print $2}' "$fleet"; }
users=$(machines sites | head -1)
export FLEET_DNS=1 FLEET_FLAGS="--allow-net $users/32 --seal-size 1MB --seal-age 60s --gc-grace 20s --gc-period 5s --keep-ended 45s"
part() { bash "$here/fleet.sh" "$fleet" "$me" "$@"; }

# The faults come one at a time, each once, in an order that the seed decides. The fields are seconds, what is done,
# to which of a machine's processes, and on which machines: one that has that job, two or all of those, or the leader's.
faults='
 4 kill     workers     one
 4 wipe     workers     one
 9 freeze   workers     one
 3 term     workers     one
 6 wipe     renderer    all
 8 freeze   coordinator leader
 3 wipe     coordinator leader
 3 old      coordinator leader
 2 old      coordinator two
 2 old      coordinator all
 2 restore  coordinator all
 9 kill     ceph        one
 9 freeze   ceph        one
12 cut      workers     one
12 cut      coordinator leader
12 deaf     workers     one
12 no-calls coordinator leader
12 no-dials coordinator leader
15 no-web   workers     one
15 no-dns   workers     one
15 no-store workers     one
16 no-store .           all
15 lossy    coordinator all
10 power    workers     one
10 power    coordinator one
15 power    .           all'

draw() { seed=$(((seed * 1103515245 + 12345) % 2147483648)) && drawn=$((seed / 65536 % $1)); }

# plan prints lines of: Unix time, seconds, what, job, and machines.
plan() {
	local deck among at=$((start + 40)) seconds what job where
	mapfile -t deck < <(grep . <<<"$faults")
	echo "$((start + 20)) 1 copy coordinator $(machines coordinator | paste -sd,)"
	while ((${#deck[@]})); do
		draw ${#deck[@]}
		read -r seconds what job where <<<"${deck[drawn]}"
		deck=("${deck[@]:0:drawn}" "${deck[@]:drawn+1}")
		mapfile -t among < <(machines "^$job" | grep -vxF "$users")
		draw ${#among[@]}
		case $where in
		one) where=${among[drawn]} ;;
		two) where=${among[drawn]},${among[drawn - 1]} ;;
		all) where=$(IFS=, && echo "${among[*]}") ;;
		esac
		echo "$at $seconds $what $job $where"
		# After a loss of power, there must be time to start this script again, and Ceph.
		if [[ $what == power ]]; then at=$((at + 25)); fi
		draw 5
		at=$((at + seconds + 14 + drawn))
	done
}

# for_audit turns the plan into a file of faults. Only frozen workers excuse a request.
for_audit() {
	local at seconds what job where nodes
	while read -r at seconds what job where; do
		nodes=$(awk -v where=",$where," '$1 == "workers" && index(where, "," $2 ",") {for (i = 1; i <= $3; i++) print $4 "-" NR "-" i}' "$fleet" | paste -sd,)
		case $what/$job in
		power/* | copy/*) continue ;;
		no-store/.) what=cut nodes=store ;;
		*/workers) ;;
		*) what=$what-$job nodes=$where ;;
		esac
		echo "$at $what $nodes $((at + seconds))"
	done
}

sleep_until() { sleep "$(awk -v t="$1" -v now="$EPOCHREALTIME" 'BEGIN {print (t > now ? t - now : 0)}')"; }

play_users() {
	part start
	sleep_until "$start"
	timeout 5 bash "$here/fleet.sh" "$fleet" "$me" await || { echo "FAIL: the cluster was not up at the start" && exit 1; }
	part load mixed-fleet --seed "$seed" "${flags[@]}"
	(plan) | for_audit >"$logs/faults.txt"
	if [[ -e $logs/power.txt ]]; then cat "$logs/power.txt" >>"$logs/faults.txt"; fi
	lab audit "$logs/run" --faults "$logs/faults.txt"
}

# names JOB: this machine's nodes that have it.
names() {
	local file pattern
	case $1 in
	coordinator) pattern='^c[0-9]+$' ;;
	renderer) pattern='^r[0-9]+$' ;;
	workers) pattern='-[0-9]+-[0-9]+$' ;;
	esac
	for file in "$logs"/*.pid; do basename "$file" .pid; done | grep -E -- "$pattern" || true
}

pids() {
	local name
	if [[ $1 == ceph ]]; then cat "$CEPH_DIR"/*.pid; else for name in $(names "$1"); do cat "$logs/$name.pid"; done; fi
}

alive() { grep -qs '^State:.[^Z]' "/proc/$1/status"; }

# note_deaths must come before anything is started again.
note_deaths() {
	local job name
	for job in coordinator workers renderer; do
		for name in $(names $job); do
			alive "$(<"$logs/$name.pid")" || echo "$name died by itself before $EPOCHSECONDS" >>"$logs/breaches.txt"
		done
	done
}

leads() {
	local view
	view=$(curl -fsm 2 -H "Authorization: Bearer $FAIRSHARE_TOKEN" "http://$me:7700/v1/cluster") ||
		echo "this coordinator did not serve at $EPOCHSECONDS, long after the last fault" >>"$logs/breaches.txt"
	grep -Eq "\"leader\": ?\"$(names coordinator)\"" <<<"$view"
}

# filter IN|OUT RULE...: for traffic with the cluster's other machines. Users and sites stay in reach.
filter() {
	local side=-s
	[[ $1 == IN ]] || side=-d
	iptables -A "FAIRSHARE_$1" $side "$(machines . | grep -vxF -e "$me" -e "$users" | paste -sd,)" "${@:2}"
}

mend() { iptables -F FAIRSHARE_IN && iptables -F FAIRSHARE_OUT; }

# strike AT SECONDS WHAT JOB
strike() {
	local what=$3 victims=() pid name
	case $what in kill | wipe | old | restore | term | freeze | copy) mapfile -t victims < <(pids "$4") ;; esac
	sleep_until "$1"
	case $what in
	kill | wipe | old | restore) kill -KILL "${victims[@]}" ;;
	term) kill -TERM "${victims[@]}" ;;
	freeze | copy) kill -STOP "${victims[@]}" ;;
	cut) filter IN -j DROP && filter OUT -j DROP ;;
	deaf) filter IN -j DROP ;;
	no-calls) filter IN -p tcp --dport 7700:7703 -j DROP ;;
	no-dials) filter OUT -p tcp --dport 7700:7703 -j DROP ;;
	lossy) filter IN -m statistic --mode random --probability 0.1 -j DROP ;;
	no-store) iptables -A FAIRSHARE_OUT -p tcp --dport 6840 -j DROP ;;
	no-dns) iptables -A FAIRSHARE_OUT -p udp --dport 7800:7899 -j DROP ;;
	no-web) iptables -A FAIRSHARE_OUT -p tcp --dport 7800:7899 -j REJECT --reject-with tcp-reset ;;
	esac
	[[ $what == freeze || $what == copy ]] || for pid in "${victims[@]}"; do while alive "$pid"; do sleep 0.1; done; done
	[[ $what != @(copy|wipe|old|restore) ]] || for name in $(names "$4"); do
		case $what in
		copy) cp -a "$FLEET_DATA/$name" "$FLEET_DATA/$name.old" && sync -f "$FLEET_DATA" ;;
		old) rm -r "${FLEET_DATA:?}/$name" && cp -a "$FLEET_DATA/$name.old" "$FLEET_DATA/$name" ;;
		*) rm -rf "${FLEET_DATA:?}/$name" ;;
		esac
	done
	sleep_until $(($1 + $2))
	mend
	if [[ $what == freeze || $what == copy ]]; then kill -CONT "${victims[@]}"; elif ((${#victims[@]})); then part start; fi
	if [[ $what == restore && $(names coordinator) == c0 ]]; then sleep 3 && fairshare ledger restore "$me:7700"; fi
}

suffer() {
	local side at seconds what job where
	for side in IN OUT; do
		if iptables -N FAIRSHARE_$side 2>/dev/null; then iptables -I ${side}PUT -j FAIRSHARE_$side; fi
	done
	mend
	trap mend EXIT
	part start
	while read -r -u 3 at seconds what job where; do
		((at > EPOCHSECONDS)) || continue
		sleep_until $((at - 2))
		[[ $what == power ]] || note_deaths
		if [[ $what != power && ,$where, == *,$me,* ]] || { [[ $where == leader && $(names coordinator) ]] && leads; }; then
			echo "$at $what $job" | tee -a "$logs/struck.txt"
			strike "$at" "$seconds" "$what" "$job"
		fi
	done 3< <(plan)
	# The users need the cluster until they have downloaded everything, and stop their sites then.
	while curl -sm 5 -o /dev/null "http://$users:7800/lab/clock" || (($? != 7)); do sleep 2; done
	note_deaths
	! grep -s . "$logs/breaches.txt"
}

if [[ $me == - ]]; then
	plan
	exit
fi
mkdir -p "$logs"
role=suffer
[[ $me != "$users" ]] || role=play_users
set +e
(set -e && $role)
status=$?
part stop
((status == 0)) && echo PASS || echo FAIL
exit $status
