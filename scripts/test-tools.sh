# Sourced by scripts/test. ensure_tools installs the programs that a part's tests need, or names them.

install_packages() {
  ((EUID == 0)) && command -v apt-get >/dev/null &&
    apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "$@"
}

# Arguments: the variable that may name the program, its Debian package, and its other names.
ensure_program() {
  [[ -n ${!1:-} ]] && return
  local name
  for name in "${@:2}"; do
    command -v "$name" >/dev/null && return
  done
  install_packages "$2" ||
    die "these tests need $2. Install it (on Debian: sudo apt-get install $2),
or set $1 to its path."
}

# DeploymentTest runs the recipes of deploy/ in these.
ensure_deployment_tools() {
  local packages=(haproxy nginx libnginx-mod-stream prometheus)
  [[ -x /usr/sbin/haproxy && -x /usr/sbin/nginx && -f /usr/lib/nginx/modules/ngx_stream_module.so ]] &&
    command -v promtool >/dev/null && return
  install_packages --no-install-recommends "${packages[@]}" ||
    die "the tests of deploy/ need proxies and promtool. On Debian: sudo apt-get install ${packages[*]}"
}

# WalkThroughTest moves its election's clock with this.
ensure_faketime() {
  [[ -n ${FAKETIME_LIBRARY:-} ]] || compgen -G '/usr/lib*/faketime/libfaketime.so.1' >/dev/null ||
    compgen -G '/usr/lib/*/faketime/libfaketime.so.1' >/dev/null || install_packages libfaketime ||
    die "these tests need libfaketime. Install it (on Debian: sudo apt-get install libfaketime),
or set FAKETIME_LIBRARY to the path of libfaketime.so.1."
}

# PostfixTest starts a mail server of its own, which only root can do. For other users it is skipped.
ensure_postfix() {
  local packages=(postfix sasl2-bin libsasl2-modules openssl)
  [[ -x /usr/sbin/postfix && -x /usr/sbin/saslpasswd2 ]] &&
    compgen -G '/usr/lib*/*/sasl2/libplain.so*' >/dev/null && return
  install_packages --no-install-recommends "${packages[@]}" ||
    die "the tests of mail need Postfix. On Debian: sudo apt-get install ${packages[*]}"
}

# line.test.ts drives WebKitGTK, which needs a display.
ensure_webkit() {
  local packages=(webkit2gtk-driver xvfb xauth)
  command -v "${WEBKIT_DRIVER:-WebKitWebDriver}" >/dev/null && command -v xvfb-run >/dev/null &&
    command -v xauth >/dev/null && return
  install_packages "${packages[@]}" ||
    die "these tests need WebKitGTK's driver and Xvfb. On Debian: sudo apt-get install ${packages[*]}"
}

install_npm_packages() {
  command -v npm >/dev/null || die "these tests need Node.js 20 or later, with npm (https://nodejs.org)."
  (cd "$1" && npm ci --silent --no-audit --no-fund) || die "\`npm ci\` failed in $1."
}

# The desk's tests install an OpenID provider. They have no network, and find it in npm's cache.
fetch_portal() {
  local copy
  copy=$(mktemp -d)
  cp cli/src/test/portal/package{,-lock}.json "$copy"
  install_npm_packages "$copy"
  rm -rf "$copy"
}

ensure_tools() {
  case $1 in
    cli) fetch_portal && ensure_deployment_tools && ensure_faketime ;;
    mail) ((EUID != 0)) || ensure_postfix ;;
    model) ensure_program SPIN spin && ensure_program CC gcc ;;
    web/page)
      ensure_program CHROMIUM chromium chromium-browser google-chrome
      ensure_program FIREFOX firefox-esr firefox
      ensure_webkit
      ;;&
    web/*) ensure_program CURL curl && install_npm_packages "$1" ;;
  esac
}
