#!/usr/bin/env bash
# Runs Ceph with its S3 gateway, from Debian 12's packages, without installing them.
# For tests only: the daemons do not authenticate each other, and the keys are public.
#
#   ceph.sh unpack               download and unpack (after apt-get update)
#   ceph.sh start                one small host on loopback; unpacks if need be
#   ceph.sh host I IP0,IP1,...   host I of several, each with a disk and a gateway. Run it on
#                                all at once, and again after a crash or on an empty disk
#   ceph.sh stop                 stop what runs from CEPH_DIR; the data stays
#   ceph.sh run COMMAND...       ceph -s, radosgw-admin and so on
#
# start and host print the variables that a client needs: eval "$(scripts/ceph.sh start)".
#
#   CEPH_ROOT   the unpacked packages, which may be copied to a like machine (.cache/ceph/root)
#   CEPH_DIR    this host's data and logs (.cache/ceph/data)
#   CEPH_PORT   the first of 41 ports; S3 is on the last (6800)
#   CEPH_BYTES  the size of this host's disk, a sparse file (8 GiB)
#   CEPH_COPIES of each object (3, or as many as there are hosts)
#   CEPH_GRACE  the seconds of silence after which a disk counts as lost (3)
set -euo pipefail

cache=$(realpath -m "$(dirname "$0")/../.cache/ceph")
root=$(realpath -m "${CEPH_ROOT:-$cache/root}")
dir=$(realpath -m "${CEPH_DIR:-$cache/data}")
port=${CEPH_PORT:-6800}
s3_port=$((port + 40))
lib=$root/usr/lib/$(uname -m)-linux-gnu
fsid=fa125a2e-0000-4000-8000-000000000001
key=fairshare secret=fairshare-tests

die() { echo "ceph.sh: $*" >&2; exit 1; }

unpack() {
	[[ -e $root/.complete ]] && return
	mkdir -p "$root/.debs"
	(
		cd "$root/.debs"
		# Ceph's own packages, and whatever they need that this system lacks.
		apt-get install --simulate --reinstall --no-install-recommends ceph-mon ceph-osd ceph-mgr radosgw ceph-base ceph-common |
			awk '$1 == "Inst" {print $2}' | xargs apt-get download -qq
		for deb in *.deb; do dpkg --extract "$deb" "$root"; done
	)
	rm -r "$root/.debs"
	touch "$root/.complete"
}

use_root() {
	[[ -x $root/usr/bin/ceph-mon ]] || die "no Ceph in $root: run 'ceph.sh unpack'"
	export PATH=$root/usr/bin:$PATH CEPH_CONF=$dir/ceph.conf
	export LD_LIBRARY_PATH=$lib:$lib/ceph:$root/usr/lib:$root/lib/${lib##*/}
	export PYTHONPATH=$root/usr/lib/python3/dist-packages PYTHONDONTWRITEBYTECODE=1
}

ceph() {
	local python=$root/usr/bin/python3
	[[ -x $python ]] || python=/usr/bin/python3 # the one that Debian's modules were built for
	"$python" "$root/usr/bin/ceph" --connect-timeout 180 "$@"
}

# running NAME: whether the daemon's recorded pid is still that daemon.
running() {
	[[ -s $dir/$1.pid ]] && grep -qsaF -- "$dir/ceph.conf" "/proc/$(<"$dir/$1.pid")/cmdline"
}

# spawn NAME PROGRAM ARGS...
spawn() {
	local name=$1
	shift
	running "$name" && return
	"$@" -f --conf "$dir/ceph.conf" >>"$dir/$name.out" 2>&1 3>&- </dev/null &
	echo $! >"$dir/$name.pid"
}

# await WHAT COMMAND...
await() {
	local what=$1 deadline=$((SECONDS + 180))
	shift
	until "$@" &>/dev/null; do
		((SECONDS < deadline)) || die "gave up waiting for $what; the logs are in $dir"
		sleep 0.3
	done
}

listening() { (: <"/dev/tcp/$me/$s3_port"); }

all_disks_up() { (($(ceph osd dump | grep -c '^osd\.[0-9]* up') >= ${#hosts[@]})); }

write_conf() {
	cat >"$dir/ceph.conf" <<-END
		[global]
		fsid = $fsid
		mon_host = $(printf "[v2:%s:$port] " "${monitors[@]}")
		public_addr = $me
		cluster_addr = $me
		ms_bind_msgr1 = false
		ms_bind_port_min = $((port + 1))
		ms_bind_port_max = $((port + 39))
		auth_cluster_required = none
		auth_service_required = none
		auth_client_required = none
		ms_mon_client_mode = crc
		crush_location = root=default host=host$index

		# Nothing outside CEPH_DIR and CEPH_ROOT.
		run_dir = $dir
		crash_dir = $dir
		log_file = $dir/\$name.log
		mon_cluster_log_file = $dir/cluster.log
		mon_data = $dir/mon
		mgr_data = $dir/mgr
		osd_data = $dir/osd
		rgw_data = $dir
		plugin_dir = $lib/ceph
		erasure_code_dir = $lib/ceph/erasure-code
		osd_class_dir = $lib/rados-classes
		mgr_module_path = $root/usr/share/ceph/mgr
		mgr_initial_modules = iostat

		bluestore_block_size = ${CEPH_BYTES:-8589934592}
		osd_memory_target = 1073741824
		mon_data_avail_crit = 1
		debug_rgw = 0

		osd_pool_default_size = $copies
		osd_pool_default_min_size = $((copies / 2 + 1))
		osd_pool_default_pg_num = 8
		osd_pool_default_pg_autoscale_mode = off
		rgw_dynamic_resharding = false
		# Every write visits the bucket's index twice, so its shards must lie evenly on the disks.
		rgw_override_bucket_index_max_shards = $((${#hosts[@]} > 3 ? 8 * ${#hosts[@]} + 1 : 11))

		# A file on a virtual disk passes for a spinning one, which gets a single queue.
		bluestore_debug_enforce_settings = ssd
		osd_op_num_shards = 4
		osd_op_num_threads_per_shard = 2

		# Free deleted objects in a minute, not in hours: the disks are small.
		rgw_gc_obj_min_wait = 30
		rgw_gc_processor_period = 30

		# With these, losing a machine stalls writes for about 5 s.
		osd_heartbeat_interval = 1
		osd_heartbeat_grace = ${CEPH_GRACE:-3}
		osd_mon_report_interval = 1
		# Of three hosts, only one misses another when the link between the two is cut.
		mon_osd_min_down_reporters = 1
		# The two then take turns at being marked down, and by default would give up after five.
		osd_max_markdown_count = 1000
		mon_osd_adjust_heartbeat_grace = false
		mon_osd_adjust_down_out_interval = false
		mon_osd_down_out_interval = 30
		mon_osd_min_in_ratio = 0.5
		mon_tick_interval = 1
		paxos_propose_interval = 0.1
		mon_lease = 2
		mon_election_timeout = 2
		mon_client_ping_interval = 1
		mon_client_ping_timeout = 3
		mon_client_hunt_interval = 1
		ms_max_backoff = 1
		osd_recovery_sleep_hdd = 0
	END
}

start_monitor() {
	if [[ ! -e $dir/mon/made ]]; then
		local m members=()
		for m in "${!monitors[@]}"; do members+=(--addv "m$m" "[v2:${monitors[m]}:$port]"); done
		rm -rf "$dir/mon"
		monmaptool --create --clobber --fsid $fsid "${members[@]}" "$dir/monmap"
		ceph-mon --mkfs -i "m$index" --monmap "$dir/monmap"
		touch "$dir/mon/made"
		sync -f "$dir/mon"
	fi
	spawn mon ceph-mon -i "m$index" --public-addr "v2:$me:$port"
}

start_disk() {
	if [[ ! -e $dir/osd/ready ]]; then
		# An empty disk joins under a new number; its old one is marked out in time.
		local uuid number
		uuid=$(</proc/sys/kernel/random/uuid)
		number=$(ceph osd new "$uuid")
		rm -rf "$dir/osd" && mkdir "$dir/osd"
		ceph-osd --mkfs -i "$number" --osd-uuid "$uuid" --no-mon-config
		sync -f "$dir/osd"
	fi
	spawn osd ceph-osd -i "$(<"$dir/osd/whoami")"
}

# Gateways that start together race to make the zone, so the first host does it for all.
prepare_gateways() {
	ceph config-key exists fairshare/ready && return
	await "all disks" all_disks_up
	# The pool is full when its fullest disk is, so each disk needs many placement groups.
	# Beyond 1,024 they would be made by splitting, during the test.
	local pool groups=8
	while ((${#hosts[@]} > 1 && groups * copies < 50 * ${#hosts[@]} && groups < 1024)); do ((groups *= 2)); done
	ceph osd pool create default.rgw.buckets.data $groups
	ceph osd pool create default.rgw.buckets.index $((groups > 64 ? groups / 4 : 8))
	for pool in .rgw.root default.rgw.{log,control,meta,buckets.non-ec}; do
		ceph osd pool create "$pool" 8
	done
	ceph osd set noscrub
	radosgw-admin user info --uid $key ||
		radosgw-admin user create --uid $key --display-name $key --access-key $key --secret $secret
	ceph config-key set fairshare/ready 1
}

# start_host INDEX IP,IP,...: each host has a disk and a gateway, the first three a monitor.
start_host() {
	index=$1
	IFS=, read -ra hosts <<<"$2"
	me=${hosts[index]:?no such host} monitors=("${hosts[@]:0:3}")
	copies=${CEPH_COPIES:-${#monitors[@]}}
	use_root
	mkdir -p "$dir/mgr"
	write_conf
	trap '(($? == 0)) || echo "ceph.sh: failed; see $dir/setup.out" >&3' EXIT
	exec 3>&2
	{
		if ((index < 3)); then start_monitor; fi
		if ((index == 0)); then spawn mgr ceph-mgr -i x; fi
		start_disk
		if ((index == 0)); then prepare_gateways; fi
		await "the first host" ceph config-key exists fairshare/ready
		spawn rgw radosgw -n "client.rgw.h$index" --rgw-frontends "beast endpoint=$me:$s3_port tcp_nodelay=1"
		await "the gateway" listening
	} >>"$dir/setup.out" 2>&1
	local endpoints
	endpoints=$(printf "&endpoint=http://%s:$s3_port" "${hosts[@]}")
	echo "export FAIRSHARE_TEST_S3='s3://fairshare?${endpoints#&}'"
	echo "export AWS_ACCESS_KEY_ID=$key AWS_SECRET_ACCESS_KEY=$secret"
}

# A gateway that was killed goes on watching these objects for 30 s. Until then, whoever makes a bucket waits for it to answer.
no_dead_watchers() {
	local i
	for i in {0..7}; do
		(($(rados --pool default.rgw.control listwatchers "notify.$i" | wc -l) == 1)) || return
	done
}

stopped() { ! running "$1"; }

stop() {
	local name
	for name in rgw osd mgr mon; do
		# Ceph is built to be killed, and a gateway whose disks are gone never ends politely.
		if running $name; then kill -KILL "$(<"$dir/$name.pid")"; fi
		await "$name to end" stopped $name
	done
}

case ${1:-} in
unpack) unpack ;;
start) unpack >&2; start_host 0 127.0.0.1; await "the last gateway to be forgotten" no_dead_watchers ;;
host) start_host "${2:?which host?}" "${3:?which addresses?}" ;;
stop) stop ;;
run) use_root && "${@:2}" ;;
*) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
