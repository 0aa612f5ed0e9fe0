#!/usr/bin/env bash
# Builds the checker, and fairshare too unless --bin names another, and runs the check. See README.md.
# Without --seed, it runs ten seeds with --strict, each on three cores of its own, and then judges their starts together.
# `go run` would turn every exit status into 1.
root=$(cd "$(dirname "$0")/../.." && pwd)
built=$(mktemp -d) || exit 2
trap 'rm -rf "$built"' EXIT
(cd "$root" && go build -o "$built/" ./lab/promises ./cmd/fairshare) || exit 2
check=("$built/promises" --bin "$built/fairshare" "$@")

single=' --?(seed|out|judge|pool|h|help)[ =]'
if [[ " $* " =~ $single ]]; then
	"${check[@]}"
	exit
fi

first=${FIRST_SEED:-$((100000 + 10 * RANDOM))}
out=$(mktemp -d -t check-XXXXXX) || exit 2
cores=$(awk '$1 == "Cpus_allowed_list:" {n = split($2, r, ","); for (i = 1; i <= n; i++) {m = split(r[i], e, "-"); for (c = e[1]; c <= e[m]; c++) print c}}' /proc/self/status)
lanes=$(($(wc -l <<<"$cores") / 3))
((lanes)) || lanes=1
echo "seeds $first to $((first + 9)); their reports and histories are in $out"

# run SEED COMMAND..., on the cores of lane LANE.
run() {
	local own
	own=$(awk -v lanes="$lanes" -v lane="$LANE" '(NR - 1) % lanes == lane' <<<"$cores" | paste -sd,)
	taskset -c "$own" "${@:2}" --strict --seed "$1" --out "$out/$1" >"$out/$1.txt" 2>"$out/$1.log"
	echo "$? seed $1: $(tail -1 "$out/$1.txt")"
}

export -f run
export out cores lanes
{
	seq "$first" $((first + 9)) | xargs -P "$lanes" --process-slot-var LANE -I{} bash -c 'run "$@"' - {} "${check[@]}"
	"$built/promises" --pool "$out"/*/history.jsonl >"$out/pool.txt"
	echo "$? together: $(tail -1 "$out/pool.txt")"
} | tee "$out/verdicts" | cut -d' ' -f2-

# A broken promise counts for more than a run without a verdict.
grep -q '^1 ' "$out/verdicts" && exit 1
(($(grep -c '^0 ' "$out/verdicts") == 11)) || exit 2
