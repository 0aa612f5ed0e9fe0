#!/usr/bin/env bash
# Builds eight sites with real programs, each with 12 articles or as many as you say, and prints their folder:
#   FAIRSHARE_SITES=$(scripts/sites.sh) go test ./lab/sites
#   go run ./lab/cmd/lab sites serve $(scripts/sites.sh 100)
# It needs Debian 12, Node with npm, and php-cli, php-gd, php-intl, php-mbstring, php-sqlite3 and php-xml.
set -euo pipefail
articles=${1:-12}
root=$(cd "$(dirname "$0")/.." && pwd)
programs=$root/lab/sites/programs
out=$root/.cache/sites/$articles
recipe=$(find "$programs" "$root/scripts/sites.sh" -type f | sort | xargs cat | sha256sum)

# MediaWiki 1.39 is unpacked and not installed, which would start a web server.
unpack_mediawiki() {
	apt-get download -qq mediawiki mediawiki-classes
	for package in mediawiki*.deb; do dpkg --extract "$package" debian; done
	mv debian/usr/share/mediawiki .
	find mediawiki -maxdepth 1 -type l -delete
	mkdir mediawiki/{extensions,images}
	rm -r debian mediawiki*.deb
}

# build runs a site's program, and shows its output only if it fails.
build() {
	node build.mjs "$1" "$articles" >"$1.log" 2>&1 || { cat "$1.log" && false; }
}

if [[ $(cat "$out/built" 2>/dev/null) != "$recipe" ]]; then
	rm -rf "$out"
	mkdir -p "$out"
	cp -r "$programs/." "$out"
	cd "$out"
	unpack_mediawiki >&2 &
	npm ci --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error >&2
	wait $!
	builds=()
	for site in blog wiki generator manual app news reference map; do
		build $site >&2 &
		builds+=($!)
	done
	for pid in "${builds[@]}"; do wait "$pid"; done
	rm -r node_modules source
	echo "$recipe" >built
fi
echo "$out"
