#!/usr/bin/env bash
# Builds a WordPress site and a Next.js news site of 100 articles each into DIR, for lab/cost/render.
#   build.sh DIR [wp|next]
# It needs Debian 12, Node with npm, php-cli, php-gd, php-mysql, php-xml, mariadb-server-core and mariadb-client-core.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd); mkdir -p "$1"; cd "$1"; dir=$PWD
if [[ ${2:-wp} == wp ]]; then
	mkdir -p wp && cd wp
	[[ -d x ]] || { apt-get download -qq wordpress wordpress-theme-twentytwentyone libjs-underscore php-getid3 mariadb-server; for d in *.deb; do dpkg -x "$d" x; done; rm ./*.deb; }
	w=$PWD/x/usr/share/wordpress; rm -rf db "$w/wp-content/uploads"; mkdir -p db "$w/wp-content/mu-plugins"
	mariadb-install-db --no-defaults --user=root --datadir="$PWD/db" --auth-root-authentication-method=normal --skip-test-db >/dev/null
	mariadbd --no-defaults --user=root --datadir="$PWD/db" --socket="$PWD/db.sock" --skip-networking --innodb-flush-log-at-trx-commit=0 2>/dev/null & db=$!
	trap 'kill $db' EXIT
	until mariadb --no-defaults -S db.sock -uroot -e 'create database wp' 2>/dev/null; do sleep 0.3; done
	cat > "$w/wp-config.php" <<P
<?php define('DB_NAME','wp'); define('DB_USER','root'); define('DB_PASSWORD',''); define('DB_HOST','localhost:$PWD/db.sock'); \$table_prefix='wp_';
define('WP_HOME','http://wp.test'); define('WP_SITEURL','http://wp.test'); define('WP_HTTP_BLOCK_EXTERNAL',true); define('DISABLE_WP_CRON',true);
define('WP_DEFAULT_THEME','twentytwentyone'); error_reporting(0); defined('ABSPATH') || define('ABSPATH',__DIR__.'/'); require ABSPATH.'wp-settings.php';
P
	echo '<?php add_filter("pre_http_request", fn() => new WP_Error("off")); add_filter("pre_wp_mail", fn() => true); add_action("wp_enqueue_scripts", fn() => wp_enqueue_script("jquery"));' > "$w/wp-content/mu-plugins/site.php"
	php "$here/fill.php" "$w"
	cd "$dir"
fi
if [[ ${2:-next} == next ]]; then
	mkdir -p next && cd next
	[[ -d node_modules/next ]] || { echo '{"private":true}' > package.json; npm i --no-audit --no-fund --ignore-scripts next@15.5.31 react@19.3.1 react-dom@19.3.1 vanilla-cookieconsent@3.3.1 prebid.js@8.52.2; }
	mkdir -p 'app/[section]/[slug]'
	echo 'module.exports={output:"export",trailingSlash:true,experimental:{cpus:2}}' > next.config.js
	cp "$here"/{parts,widgets}.jsx app/
	echo 'export {Layout as default} from "./parts"' > app/layout.jsx
	echo 'export {Section as default} from "./parts"' > app/page.jsx
	echo 'export {Section as default, sectionParams as generateStaticParams} from "../parts"' > 'app/[section]/page.jsx'
	echo 'export {Article as default, articleParams as generateStaticParams} from "../../parts"' > 'app/[section]/[slug]/page.jsx'
	NEXT_TELEMETRY_DISABLED=1 npx next build --no-lint
fi
