#!/bin/sh
# The ledger in /var/lib stays, even after a purge.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl stop 'fairshare-*.service'
fi
