#!/usr/bin/env bash
# Builds the release archives, unpacks them outside the checkout, and uses them. Deletes target/.
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "$0")")")
cd "$root"
. bin/test-tools.sh
. bin/java-home.sh
work_directory=$(mktemp -d)
port_range=${CEDARTX_PORT_RANGE:-20000-31999}
base_port=${port_range%-*}

clean_up() {
  if [ -d "$work_directory/data" ]; then
    "$server/bin/cedartx" cluster stop --data-directory "$work_directory/data"
  fi
  rm -rf "$work_directory"
}
trap clean_up EXIT

fail_test() {
  echo "FAILED: $1" >&2
  exit 1
}

assert_contains() {
  [[ $1 == *"$2"* ]] || fail_test "expected '$2' in: $1"
}

# Prints the files and classes of the archive $1 that only tests need.
list_test_tooling() {
  {
    ls "$1/lib"
    for library in "$1"/lib/cedartx-*.jar; do "$JAVA_HOME/bin/jar" --list --file "$library"; done
  } | sed -En '/harness|simulation|workload|fake|test|junit|assertj|archunit|Memory(Store|Directory)/p'
}

check_links() {
  lychee --offline --include-fragments --no-progress "$1"/*.md "$1"/docs/*.md
}

bin/package "$work_directory"
cd "$work_directory"
sha256sum --check --quiet ./*.sha256
for archive in *.tar.gz; do tar --extract --file "$archive"; done
server=$(realpath cedartx-[0-9]*/)
harness=$(realpath cedartx-harness-*/)
client=$(realpath cedartx-client-*/)

for directory in "$root" "$server" "$harness" "$client"; do check_links "$directory"; done

assert_contains "$(list_test_tooling "$harness")" MemoryStore
test_tooling=$(list_test_tooling "$server")
[ -z "$test_tooling" ] || fail_test "the server archive holds test tooling: $test_tooling"
for command in demo workload simulate faults drill; do
  output=$("$server/bin/cedartx" "$command" 2>&1) && fail_test "the server archive runs $command"
  assert_contains "$output" "use the cedartx-harness archive"
  assert_contains "$("$harness/bin/cedartx" "$command" --help)" "Usage: cedartx $command"
done
"$harness/bin/cedartx" simulate --seeds 1..1 | tail -1

"$server/bin/cedartx" cluster start --data-directory data --shards 6 --base-port "$base_port"
endpoint=127.0.0.1:$base_port
"$server/bin/cedartx" txn first-save --endpoints "$endpoint" --commit - <<'STEPS'
{"steps": [
  {"op": "put", "partition": "note/7", "item": "a", "value": "text", "expected_version": "absent"},
  {"op": "add", "partition": "citation/42", "delta": 17},
  {"op": "append", "partition": "progress/7", "value": "saved a"}]}
STEPS
assert_contains "$("$server/bin/cedartx" get note/7 a --endpoints "$endpoint")" 'value="text"'
assert_contains "$("$server/bin/cedartx" get citation/42 --endpoints "$endpoint")" 'value=17'
assert_contains "$("$server/bin/cedartx" get progress/7 --endpoints "$endpoint")" 'value="saved a"'

"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$client/lib/*" \
  "$root/examples/src/main/java/io/cedarleaf/tx/examples/CedarleafExample.java" "$endpoint"
