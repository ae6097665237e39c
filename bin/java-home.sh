# Sourced by the other scripts. Exports JAVA_HOME for a JDK 25 or newer, or exits.
# With java_tool=java, a runtime without the compiler suffices.

is_supported_jdk() {
  [ -x "$1/bin/${java_tool:-javac}" ] || return 1
  local major_version
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null)
  [ "${major_version:-0}" -ge 25 ]
}

find_jdk() {
  local candidate
  for candidate in "${JAVA_HOME:-}" "$(dirname "$(dirname "$(readlink -f "$(command -v "${java_tool:-javac}")")")")" \
    /usr/lib/jvm/* /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/*; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  echo "cedartx needs JDK 25 or newer. Install one (https://adoptium.net) or set JAVA_HOME." >&2
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
