#!/usr/bin/env bash
# The check of the promises on one machine. It takes about 11 minutes on 32 cores, and longer on fewer.
#
#   check.sh SEED OUT           all of it, with a seed that nobody has used
#   check.sh SEED OUT SET...    a part. A set is workloads that run at once, as in mixed-day or faults,garbage.
#                               With +dns after its name, a workload looks its sites up, as a real cluster does
#
# Each set gets four cores of its own. OUT gets a report for each workload, and the record and the logs of those
# that fail. It needs Linux and Chromium, and exits with 1 unless all pass. FAIRSHARE names the program, if it is built already.
set -euo pipefail

(($# >= 2)) || { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
seed=$1 out=$(realpath -m "$2") sets=("${@:3}")
# The longest go first. One with a bar for shares, turns, starts or recovery has no company.
((${#sets[@]})) || sets=(
	mixed-storm
	mixed-day
	mixed-siege
	orders-in-faults+dns,site-trouble+dns,dns-trouble
	overlapping-faults,fragile-hosts,dead-hosts
	rolling-restart
	fairness
	recovery
	small-sites-in-faults,cut-off,rate-limits+dns
	old-disks,store-away,old-disk-alone
	new-hosts-in-faults,embeds-in-faults,starts-in-faults+dns
	garbage+dns,faults,accounts
	hostile
	shared-host+dns
	rendering,drain
)

mkdir -p "$(dirname "$out")"
mkdir "$out"
cd "$(dirname "$0")/.."
go build -o "$out/" ./lab/cmd/lab
[[ ${FAIRSHARE:-} ]] || go build -o "$out/" ./cmd/fairshare
cores=$(awk '$1 == "Cpus_allowed_list:" {n = split($2, r, ","); for (i = 1; i <= n; i++) {m = split(r[i], e, "-"); for (c = e[1]; c <= e[m]; c++) print c}}' /proc/self/status)
lanes=$(($(wc -l <<<"$cores") / 4))
((lanes)) || lanes=1

# run SET, on the cores of lane LANE.
run() {
	local name own dns
	own=$(awk -v lanes="$lanes" -v lane="$LANE" '(NR - 1) % lanes == lane' <<<"$cores" | paste -sd,)
	for name in ${1//,/ }; do
		dns=
		[[ $name != *+dns ]] || dns=--set=dns=true
		{
			taskset -c "$own" "$out/lab" run "${name%+dns}" $dns --seed "$seed" --binary "${FAIRSHARE:-$out/fairshare}" --out "$out/$name" \
				>"$out/$name.txt" 2>"$out/$name.log" && rm -r "${out:?}/$name"
			printf '%-24s %s\n' "$name" "$(sed -n 's/^verdict *//p' "$out/$name.txt" | grep . || echo "NOT JUDGED: $(tail -1 "$out/$name.log")")"
		} &
	done
	wait
}

export -f run
export seed out cores lanes
printf '%s\n' "${sets[@]}" | xargs -P "$lanes" --process-slot-var LANE -n 1 bash -c 'run "$1"' - | tee "$out/verdicts"
rm -f "$out/lab" "$out/fairshare"
! grep -qv ' PASS$' "$out/verdicts"
