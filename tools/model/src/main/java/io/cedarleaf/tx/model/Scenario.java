package io.cedarleaf.tx.model;

import static io.cedarleaf.tx.model.Encoding.ADD;
import static io.cedarleaf.tx.model.Encoding.CHECK;
import static io.cedarleaf.tx.model.Encoding.NO_STEP;
import static io.cedarleaf.tx.model.Encoding.PUT;

import java.util.Arrays;
import java.util.HashMap;

/**
 * A workload and its fault limits, parsed from text such as "keys=01 transactions=0PA,1sC-
 * readers=RR elections=1". keys gives each key's shard. A transaction is its home shard, "s" if it
 * is staged, and one step for each key. A reader has R for each key that it reads.
 */
final class Scenario {
  final String text;
  final int[] keyShard, home;
  final boolean[] staged;
  final char[][] steps;
  final String[] readers;
  final int keyCount,
      shardCount,
      transactionCount,
      timestampGap,
      maxElectionCount,
      maxDuplicateCount,
      maxRetryCount,
      maxFenceCount;
  final boolean sharesTimestamps;

  Scenario(String text) {
    this.text = text;
    var fields = new HashMap<String, String>();
    for (String field : text.split(" +")) fields.put(field.split("=")[0], field.split("=")[1]);
    keyShard = fields.get("keys").chars().map(digit -> digit - '0').toArray();
    keyCount = keyShard.length;
    String[] transactions = fields.get("transactions").split(",");
    transactionCount = transactions.length;
    home = new int[transactionCount];
    staged = new boolean[transactionCount];
    steps = new char[transactionCount][];
    for (int id = 0; id < transactionCount; id++) {
      home[id] = transactions[id].charAt(0) - '0';
      staged[id] = transactions[id].charAt(1) == 's';
      steps[id] = transactions[id].substring(staged[id] ? 2 : 1).toCharArray();
    }
    shardCount =
        1 + Math.max(Arrays.stream(keyShard).max().orElse(0), Arrays.stream(home).max().orElse(0));
    readers = fields.containsKey("readers") ? fields.get("readers").split(",") : new String[0];
    timestampGap = Integer.parseInt(fields.getOrDefault("gap", "2"));
    maxElectionCount = Integer.parseInt(fields.getOrDefault("elections", "0"));
    maxDuplicateCount = Integer.parseInt(fields.getOrDefault("duplicates", "0"));
    maxRetryCount = Integer.parseInt(fields.getOrDefault("retries", "0"));
    maxFenceCount = Integer.parseInt(fields.getOrDefault("fences", "0"));
    sharesTimestamps = fields.getOrDefault("shared_ticks", "0").equals("1");
  }

  boolean isWrite(int id, int key) {
    return steps[id][key] == PUT || steps[id][key] == ADD;
  }

  boolean hasExpectedVersion(int id, int key) {
    return steps[id][key] == PUT || steps[id][key] == CHECK;
  }

  boolean isParticipant(int id, int shard) {
    if (shard == home[id]) return false;
    for (int key = 0; key < keyCount; key++)
      if (keyShard[key] == shard && steps[id][key] != NO_STEP) return true;
    return false;
  }

  /** Returns whether holder's validated steps on shard obstruct requester's steps. */
  boolean isIncompatible(int holder, int requester, int shard, boolean countsChecks) {
    if (holder == requester) return false;
    for (int key = 0; key < keyCount; key++) {
      char held = steps[holder][key], requested = steps[requester][key];
      if (keyShard[key] != shard || held == NO_STEP || requested == NO_STEP) continue;
      if (held == CHECK && !countsChecks) continue;
      if (held != requested || held == PUT) return true;
    }
    return false;
  }
}
