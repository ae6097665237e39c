package io.cedarleaf.tx.api.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.management.ThreadMXBean;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundedParserTest {
  private static final int REPEATED_BYTES = 4 << 20;

  /** Each request has the prefix, and the repeated element in the fields of the path. */
  @ParameterizedTest
  @CsvSource({
    "'', 9, 7b08007c", // Unknown groups in a scan.
    "'', 9, 7800",
    "'', 9, 0800", // The partition with the wrong wire type.
    "'', 5, 7a00",
    "'', 7 1, 7800",
    "'', 10, 7800",
    "'', 20 5 3, 0a00", // Empty records in a restored page.
    "4a00, 3, 1200", // A second body, with empty steps.
    "4a00, 8, 0a00",
    "4a00, 3 2, 7b7c"
  })
  @DetectsMutation(
      name = "port-bounded-parser",
      rule = "The generated parser runs only on a request with a bounded number of objects.")
  void refusesARequestOfTinyFieldsWithoutAllocatingForThem(
      String prefix, String path, String element) {
    byte[] content = HexFormat.of().parseHex(element.repeat(2 * REPEATED_BYTES / element.length()));
    List<String> numbers = List.of(path.split(" ", -1));
    for (int index = numbers.size() - 1; index >= 0; index--) {
      content = encodeField(Integer.parseInt(numbers.get(index)), content);
    }
    byte[] bytes = Bytes.concat(HexFormat.of().parseHex(prefix), content);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var view = new RequestView();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(view.wrap(bytes, 0, bytes.length).getPreferredShard(ShardMap.createInitial(60)))
        .isBetween(0, 59);
    assertThatThrownBy(() -> RequestValidator.validateRequest(view))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("it has more than");
    // Loading the classes takes a part of this.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(8L * REPEATED_BYTES);
  }

  @Test
  void acceptsABackupPageOfTheSmallestRecords() {
    var keyRecord =
        KeyRecord.newBuilder()
            .setKey(Steps.key("a", ""))
            .setKind(RecordKind.COUNTER)
            .setVersion(Version.newBuilder().setTimestamp(1))
            .build();
    Request.Builder request = Request.newBuilder();
    request
        .getMaintenanceBuilder()
        .getRestoreBuilder()
        .setBackupId("backup")
        .getLoadBuilder()
        .addAllRecords(Collections.nCopies(Limits.MAX_BACKUP_PAGE_BYTES / 32, keyRecord));
    byte[] bytes = request.build().toByteArray();

    assertThat(new RequestView().wrap(bytes, 0, bytes.length).decodeRequest().toByteArray())
        .isEqualTo(bytes);
  }

  private static byte[] encodeField(int number, byte[] content) {
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(content));
    return UnknownFieldSet.newBuilder().addField(number, field.build()).build().toByteArray();
  }
}
