#!/bin/sh
# Nothing is restarted: a cluster is upgraded in the order that docs/operating.md gives.
set -e
if [ "$1" = purge ]; then
	rm -f /etc/systemd/system/multi-user.target.wants/fairshare-*.service
fi
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
