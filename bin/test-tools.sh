# Sourced by bin/test. Installs the missing test tools, and adds them to the environment.
# System packages come from apt-get, and the rest from conda-forge into ~/.cache/cedartx.

require_installer() {
  if ! command -v "$1" >/dev/null; then
    echo "bin/test needs ${*:2}. Install that, or $1 so that bin/test can." >&2
    exit 1
  fi
}

install_system_packages() {
  require_installer apt-get "$@"
  local privilege_command=()
  [ "$(id -u)" = 0 ] || privilege_command=(sudo)
  "${privilege_command[@]}" apt-get update
  "${privilege_command[@]}" apt-get install -y --no-install-recommends "$@"
}

# Creates the environment named $1 with the packages that follow, unless it exists.
install_conda_packages() {
  local prefix=$HOME/.cache/cedartx/$1
  if [ ! -d "$prefix" ]; then
    require_installer micromamba "${@:2}"
    micromamba create -y -p "$prefix" -c conda-forge "${@:2}"
  fi
  export PATH="$prefix/bin:$PATH"
}

missing_packages=()
command -v mvn >/dev/null || missing_packages+=(maven)
command -v "${CHROMIUM:-chromium}" >/dev/null || missing_packages+=(chromium)
command -v python3 >/dev/null || missing_packages+=(python3)
command -v cc >/dev/null || missing_packages+=(gcc libc6-dev)
command -v openssl >/dev/null || missing_packages+=(openssl)
for entry in nginx:nginx-light dnsmasq:dnsmasq-base ip:iproute2; do
  PATH=$PATH:/usr/sbin command -v "${entry%:*}" >/dev/null || missing_packages+=("${entry#*:}")
done
command -v promtool >/dev/null || missing_packages+=(prometheus)
command -v initdb >/dev/null || compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null ||
  missing_packages+=(postgresql)
[ "${#missing_packages[@]}" = 0 ] || install_system_packages "${missing_packages[@]}"

if ! (. bin/java-home.sh) 2>/dev/null; then
  install_conda_packages jdk 'openjdk=25'
  export JAVA_HOME="$HOME/.cache/cedartx/jdk/lib/jvm"
fi
command -v npm >/dev/null || install_conda_packages node 'nodejs=20'
if ! command -v ruff >/dev/null || ! command -v mypy >/dev/null; then
  install_conda_packages python ruff mypy
fi
command -v lychee >/dev/null || install_conda_packages lychee lychee
command -v weed >/dev/null || install_conda_packages seaweedfs seaweedfs
