package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogTerminatorTest {
  @Test
  void countsEachLogOnceAlthoughItsLastPageIsLost() throws Exception {
    var pages = new ArrayList<BackupPage>();
    var terminator = new LogTerminator(pages::add);
    for (String partition : List.of("a", "a", "b")) {
      var part =
          KeyRecord.newBuilder()
              .setKey(Steps.key(partition, ""))
              .setCursor(ByteString.copyFromUtf8("more"));
      terminator.acceptPage(BackupPage.newBuilder().addRecords(part).build());
      terminator.acceptPage(BackupPage.getDefaultInstance());
    }
    terminator.flushPage();

    assertThat(pages).map(Progress::countRecords).containsExactly(0L, 1L, 1L);
  }
}
